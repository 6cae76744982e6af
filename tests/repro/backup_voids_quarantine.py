"""A fleet that is restored from a backup lists a statement as held in quarantine, but runs it: holds name SQL by a hash that is
seeded with the fleet's secret, and a backup has another secret. In place of a bug in SQLite, a disk fault crashes the
statement: `acosh` is damaged in the first node's own copy of libm. It needs Linux, and a binary that is linked to libm."""
import ctypes
from pathlib import Path
import subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

CONTROL = "--control" in sys.argv
fleet = Fleet()
STORE = f"http://127.0.0.1:{fleet.bucket_port}"


def roost(*words):
    done = subprocess.run([BIN / "roost", *map(str, words)], capture_output=True, text=True, timeout=120,
                          env={**KEYS, "HOME": str(fleet.dir), "TMPDIR": str(fleet.dir)})
    return done.returncode, (done.stdout + done.stderr).strip()


def stop(i):
    fleet.nodes[i].terminate()
    fleet.nodes[i].wait()


def query(i):
    return fleet.sql(i, "agent-7", "SELECT acosh(2.5)")[0]


def holds(i):
    return roost("quarantine", "list", "--url", f"http://127.0.0.1:{fleet.ports[i]}")[1]


address = ctypes.cast(ctypes.CDLL("libm.so.6").acosh, ctypes.c_void_p).value
for line in Path("/proc/self/maps").read_text().splitlines():
    span, _, offset, *_, file = line.split()
    start, end = (int(it, 16) for it in span.split("-"))
    if start <= address < end:
        libm, place = Path(file).read_bytes(), address - start + int(offset, 16)
(fleet.dir / "libm.so.6").write_bytes(libm[:place] + b"\xff" * 4 + libm[place + 4:])

fleet.start(0, bucket="s3://repro/live", env={**KEYS, "LD_LIBRARY_PATH": str(fleet.dir)})
assert fleet.sql(0, "agent-7", "CREATE TABLE t(x)")[0] == 200
query(0)
fleet.nodes[0].wait(20)
fleet.start(0, bucket="s3://repro/live")
assert query(0) == 403, "the original does not hold the statement"

assert roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", STORE)[0] == 0
stop(0)
fleet.start(1, bucket="s3://repro/live" if CONTROL else "s3://repro/vault")
print(holds(1))
status = query(1)
verdict(status == 403, f"the held statement got 403 before the backup, and now gets {status}")
