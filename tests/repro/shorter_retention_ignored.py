"""`roost fleet set --retain` shortens the retention, and docs/settings.md says that every node obeys it. The owner of a database
that stays awake still expires its history by its own flag, or by 24 hours if it has none, even after a restart. Deleted rows stay readable.
With --control the node has the same retention as a flag too."""
import subprocess, sys, time
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet(nodes=1)
subprocess.run([BIN / "roost", "fleet", "set", "--retain", "4s", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"],
               env=KEYS, check=True, capture_output=True)
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0, *["--retain", "4s"] * ("--control" in sys.argv))
assert fleet.sql(0, "a", "CREATE TABLE t AS SELECT 'the secret' AS x") == (200, [[]])
assert fleet.sql(0, "a", "DELETE FROM t") == (200, [[]])
assert b"the secret" in fleet.http(0, "GET", "/db/a/file?txid=1")[1]
WAIT = 720 if "--long" in sys.argv else 60
for _ in range(WAIT):
    assert fleet.sql(0, "a", "INSERT INTO t VALUES (randomblob(100000))") == (200, [[]])
    time.sleep(1)
status, file = fleet.http(0, "GET", "/db/a/file?txid=1")
assert status in (200, 410)
verdict(status == 410, f"{WAIT} s into a retention of 4 s, the state before the DELETE gets {status}; it has the deleted row: {b'the secret' in file}")
