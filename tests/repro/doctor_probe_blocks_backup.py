"""`roost doctor` leaves objects behind if the bucket applies a write late, and a `roost backup` to that prefix was then refused.

Trigger: backup.md's first two steps (doctor, then backup), on a bucket that answers a few writes with an error and applies them later.
Promise: D111 (`doctor` deletes what it wrote) with D54 (the bucket may apply a write late); backup.md, "Make one".
Cause: doctor deletes its probes as it ends, and a write that failed can land after that. `Target::write_fleet` (backup/target.rs)
takes any key for a stranger's, even one under Roost's own `probes/`, and no later doctor removes another run's probes.
`--control` leaves out the late writes.
"""
import re, subprocess, sys, time, urllib.request
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet(*[] if "--control" in sys.argv else ["--late-write-fraction", 0.02])
fleet.start(0, bucket="s3://repro/live")
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
endpoint = f"http://127.0.0.1:{fleet.bucket_port}"
roost = lambda *args: subprocess.run([BIN / "roost", *args, "--endpoint", endpoint], env=KEYS, capture_output=True, text=True)

doctor = roost("doctor", "--bucket", "s3://repro/vault")
assert doctor.returncode == 0, doctor
time.sleep(32)
left = re.findall("<Key>(.*?)</Key>", urllib.request.urlopen(f"{endpoint}/repro?list-type=2&prefix=vault/").read().decode())
backup = roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault")
verdict(not left and backup.returncode == 0, f"doctor left {len(left)} objects, and backup exited with {backup.returncode}. {backup.stderr.strip()}")
