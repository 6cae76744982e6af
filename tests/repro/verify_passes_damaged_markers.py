"""`verify` passed a bucket in which the creation marker of a fork's source, or the copy of the rules, had a flipped bit, or `settings` was gone.
And `list` passed over a database whose record was gone. Each is done in turn to a stopped fleet, and then undone."""
import subprocess
import layout
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet(nodes=1)
env = {**KEYS, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}", "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}
roost = lambda *args: subprocess.run([BIN / "roost", *args], env=env, capture_output=True, text=True, stdin=subprocess.DEVNULL)
assert fleet.sql(0, "source", "CREATE TABLE t AS SELECT randomblob(500000)") == (200, [[]])
assert roost("fork", "source", "copy").returncode == roost("tenant", "quota", "acme", "--rate", "500").returncode == 0
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
keys, faults = fleet.keys(), []
[marker], [record] = ([key for key in keys if layout.selects(kind, key) and "source" in key] for kind in (layout.MARKERS, layout.RECORDS))
[rules] = [key for key in keys if key.removeprefix("rules/").isdigit()]


def with_damage(key, is_removed, command):
    assert roost("verify", "--bucket", "s3://repro").returncode == 0
    path = f"/repro/{key}"
    sound = fleet.ask_bucket("GET", path)[1]
    flipped = sound[:-1] + bytes([sound[-1] ^ 1])
    assert (fleet.ask_bucket("DELETE", path) if is_removed else fleet.ask_bucket("PUT", path, flipped))[0] in (200, 204)
    ran = roost(command, "--bucket", "s3://repro")
    assert fleet.ask_bucket("PUT", path, sound)[0] == 200
    return ran


for key, is_removed in (marker, False), (rules, False), ("settings", True):
    ran = with_damage(key, is_removed, "verify")
    if ran.returncode != 7 or key not in ran.stdout:
        faults.append(f"verify exited with {ran.returncode} for {key}")
if "source" not in with_damage(record, True, "list").stdout.split():
    faults.append("list passed over a database whose record is gone")
verdict(not faults, "; ".join(faults) or "verify named each damaged object, and list the database whose record is gone")
