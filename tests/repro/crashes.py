"""Leaves a report of crashes in a node's directory, so that no build with deliberate crashes is needed. Needs a C compiler."""
import layout
from fleet import *

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
int open64(const char *path, int flags, int mode) {
    dprintf(2, "opening %s\n", path);
    return ((int(*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode); }
"""


def start_watched(fleet, bucket="repro"):
    """Starts node 0 so that its log shows the name under which it looks for a report."""
    shim = fleet.dir / "opens.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM.encode(), check=True)
    fleet.start(0, bucket=f"s3://{bucket}", env={**KEYS, "LD_PRELOAD": str(shim)})


def kill_with_report(fleet):
    """It says that two statements from 127.0.0.1 have crashed nodes, which holds that sender. The layout is in crates/format/src/crash.rs."""
    fleet.kill(0)
    (file,) = {word for word in (fleet.dir / "n0.log").read_text().split() if "/n0/crash" in word}
    version = b"\x02"  # The fleet's own record may bear a later one.
    crash = lambda n: bytes([n, 2]) + b"n0" + bytes([1, 1, 0, 127, 0, 0, 1, 0, 0, 2]) + b"db" + bytes([0, n, n, 0])
    report = b"crsh" + version + b"\x02" + crash(1) + crash(2)
    Path(file).write_bytes(layout.with_checksum(report))
