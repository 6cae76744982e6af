"""If the backup's store fills up during a run, or refuses its deletes, `roost backup` never ends and prints nothing. Its own look for nodes, every
5 s, counts as the store's answering, so the 60 s after which it gives up never pass. The manual's timer, with an "alarm on any exit code but 0",
then makes no more backups and raises no alarm. In the control the store is full from the start, and the command fails after 60 s. It takes 100 s."""
import subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

CONTROL = sys.argv[2:] == ["--control"]
FULL = 507, b"<Error><Code>XMinioStorageFull</Code><Message>Storage backend has reached its minimum free drive threshold.</Message></Error>"
fleet, room = Fleet(nodes=1), iter(range(0 if CONTROL else 6))
for i in range(10):
    assert fleet.sql(0, f"agent-{i}", "CREATE TABLE t(x)") == (200, [[]])
vault = fleet.proxy(lambda method, _: method == "PUT" and next(room, None) is None and FULL)
command = [BIN / "roost", "backup", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}",
           "--to", "s3://vault/fleet", "--to-endpoint", f"http://127.0.0.1:{vault}"]
try:
    ran = subprocess.run(command, env=KEYS, capture_output=True, text=True, timeout=100)
except subprocess.TimeoutExpired as hung:
    verdict(False, f"it is still running after {hung.timeout:.0f} s, and has printed {(hung.stdout or b'') + (hung.stderr or b'')}")
verdict(ran.returncode != 0, f"exit code {ran.returncode}: {ran.stderr[:60]}")
