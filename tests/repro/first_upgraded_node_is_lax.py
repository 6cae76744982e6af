"""The first node of a fleet of f8073616 ($ROOST_OLD) that is upgraded has the wrong flags.

With no argument the fleet is stopped first, and that node's `--retain 0` must destroy no history before the second has started.
With `restart` it is restarted meanwhile, and with `set` the operator has first stored settings that state no retention.
With `keyless` it has no keys beside an earlier node that has, and must leave once that one forwards it a request.
With `keyless retain` the operator has meanwhile set the retention, which says nothing of tokens.
With `idle` no request is forwarded, and it must still serve no stranger.
"""
import os, subprocess, sys, time
from pathlib import Path
import fleet as harness
from fleet import BIN, KEYS, Fleet, verdict

fleet, OLD = Fleet(), Path(os.environ["ROOST_OLD"]).resolve()
keys = "--keys", fleet.dir / "roost.pub"


def roost(*words):
    return subprocess.run([BIN / "roost", *words], cwd=fleet.dir, env=KEYS, check=True, capture_output=True, text=True).stdout.strip()


def fleet_set(*flags):
    roost("fleet", "set", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}", *flags)


roost("token", "keygen")
admin = {"Authorization": "Bearer " + roost("token", "create", "--admin")}
harness.BIN = OLD
fleet.start(0, *keys)
harness.BIN = BIN
assert fleet.sql(0, "a", "CREATE TABLE t AS SELECT 'secret'", headers=admin) == (200, [[]])

if not {"keyless", "idle"} & set(sys.argv):
    if "set" in sys.argv:
        fleet_set("--tokens", "required")
    for _ in range(2 if "restart" in sys.argv else 1):
        fleet.nodes[0].terminate()
        fleet.nodes[0].wait()
        fleet.start(0, *keys, "--retain", "0")
    assert fleet.sql(0, "a", "DELETE FROM t", headers=admin) == (200, [[]])
    assert fleet.http(0, "GET", "/db/a/file", headers=admin)[0] == 200
    fleet.start(1, *keys)
    status = fleet.http(1, "GET", "/db/a/file?txid=1", headers=admin)[0]
    verdict(status == 200, f"a state from before the upgrade gets {status}")

fleet.start(1)
if "retain" in sys.argv:
    fleet_set("--retain", "48h")
deadline, count = time.monotonic() + 25, 0
while "keyless" in sys.argv and 1 in fleet.alive() and time.monotonic() < deadline:
    count += 1
    assert fleet.sql(0, f"db{count}", "CREATE TABLE t(x)", headers=admin) == (200, [[]])
    time.sleep(0.05)
read = fleet.sql(1, "a", "SELECT * FROM t")
verdict(read[0] != 200, f"a read with no token through the upgraded node gets {read}")
