"""If the original's store goes down during `roost backup`, the command exits with 5, "not executed". But it has already changed the backup, and
deleted there a database that was deleted in the original. In the control the store is down from the start, and 5 is true. It takes 65 s."""
import subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

CONTROL = sys.argv[2:] == ["--control"]
fleet = Fleet(nodes=1)
store = f"http://127.0.0.1:{fleet.bucket_port}"
roost = lambda *args: subprocess.run([BIN / "roost", *args], capture_output=True, text=True, timeout=150,
                                     env={**KEYS, "ROOST_ENDPOINT": store, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
backup = lambda endpoint: roost("backup", "--bucket", "s3://repro", "--endpoint", endpoint, "--to", "s3://vault/fleet", "--to-endpoint", store)
kept = lambda: roost("list", "--bucket", "s3://vault/fleet").stdout.split()
for name in "agent-1", "agent-2":
    assert fleet.sql(0, name, "CREATE TABLE t(x)") == (200, [[]])
assert backup(store).returncode == 0 and (before := kept()) == ["agent-1", "agent-2"]
assert roost("delete", "agent-1").returncode == 0


def goes_down(_, path):
    if CONTROL or "entities/agent-2" in path:
        return 503, b"<Error><Code>ServiceUnavailable</Code></Error>"


ran = backup(f"http://127.0.0.1:{fleet.proxy(goes_down)}")
assert ran.returncode != 0
verdict(ran.returncode != 5 or kept() == before, f"exit code {ran.returncode}; the backup had {before}, and has {kept()}")
