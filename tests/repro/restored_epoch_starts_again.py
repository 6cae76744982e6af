"""docs/backup.md says that `roost_epoch()` still fences in a fleet that is restored from a backup. For a database
that was created after the last run it starts again at 1, below the epochs that the original gave out."""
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


def backup():
    code, text = roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", STORE)
    assert code == 0, text


def take_lock(i):
    status, results = fleet.sql(i, "agent-7", "CREATE TABLE IF NOT EXISTS locks(epoch)",
                                "INSERT INTO locks VALUES (roost_epoch()) RETURNING epoch")
    assert status == 200, status
    return int(results[1][0][0])


fleet.start(0, bucket="s3://repro/live")
fleet.sql(0, "agent-1", "CREATE TABLE t(x)")
if not CONTROL:
    backup()
before = [take_lock(0)]
if CONTROL:
    backup()
for _ in range(2):
    stop(0)
    fleet.start(0, bucket="s3://repro/live")
    before.append(take_lock(0))
fleet.kill(0)
fleet.start(1, bucket="s3://repro/vault")
after = take_lock(1)
verdict(after > max(before), f"the original gave the epochs {before}, and the restored fleet then gave {after}")
