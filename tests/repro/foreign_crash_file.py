"""A node whose data directory was last used in another fleet reports that fleet's crashes as its own, and a sound database is held.

The report is written by hand, so that no build with deliberate crashes is needed, under the name that a node of the old fleet
is seen to look for. That fleet must still act on it. Needs a C compiler.
"""
from fleet import *
import zlib

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
int open64(const char *path, int flags, int mode) {
    dprintf(2, "opening %s\n", path);
    return ((int(*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode); }
"""
fleet = Fleet()
shim = fleet.dir / "opens.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM.encode(), check=True)
fleet.start(0, bucket="s3://repro/old", env={**KEYS, "LD_PRELOAD": str(shim)})
assert fleet.sql(0, "other", "SELECT 1")[0] == 200
fleet.kill(0)
(file,) = {word for word in (fleet.dir / "n0.log").read_text().split() if "/n0/crash" in word}

bucket = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
bucket.request("GET", "/repro/old/fleet")
version = bucket.getresponse().read()[4:5]
crash = lambda n: bytes([n, 2]) + b"n0" + bytes([1, 1, 0, 127, 0, 0, 1, 0, 0, 2]) + b"db" + bytes([0, n, n, 0])
report = b"crsh" + version + b"\x02" + crash(1) + crash(2)
Path(file).write_bytes(report + zlib.crc32(report).to_bytes(4, "little"))

fleet.start(0, bucket="s3://repro/new")
status = fleet.sql(0, "db", "SELECT 1")[0]
assert status in (200, 403), status
if status == 200:
    fleet.kill(0)
    fleet.start(0, bucket="s3://repro/old")
    assert fleet.sql(0, "db", "SELECT 1")[0] == 403, "its own fleet did not act on the report"
verdict(status == 200, f"the first request to a new fleet, on a directory from an old one, got {status}")
