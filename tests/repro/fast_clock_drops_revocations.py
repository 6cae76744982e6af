"""One node's wall clock is two days ahead for a moment, in which it takes an edit of the rules, about anything. That edit drops the
revocations of tokens that are still live, from the bucket and for good. A stolen token then works again on every node.

Needs libfaketime, which is applied to that one node.
"""
import glob, subprocess, sys, time
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()
clock = fleet.dir / "clock"


def roost(*words):
    return subprocess.run([BIN / "roost", *words], cwd=fleet.dir, env={}, check=True, capture_output=True, text=True).stdout.strip()


def through(i):
    return "--url", f"http://127.0.0.1:{fleet.ports[i]}", "--token", admin


def thief():
    return fleet.sql(0, "acme.1", "CREATE TABLE IF NOT EXISTS t(x)", headers={"Authorization": "Bearer " + stolen})[0]


roost("token", "keygen")
admin, stolen = roost("token", "create", "--admin", "--expires-in", "7d"), roost("token", "create", "--db", "acme.1", "--expires-in", "12h")
clock.write_text("+0")
faked = {"LD_PRELOAD": glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1")[0], "FAKETIME_TIMESTAMP_FILE": str(clock),
         "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
fleet.start(0, "--keys", fleet.dir / "roost.pub")
fleet.start(1, "--keys", fleet.dir / "roost.pub", env=KEYS | faked)
assert thief() == 200
roost("token", "revoke", stolen, *through(0))
assert thief() == 401
clock.write_text("+0" if "--control" in sys.argv else "+2d")
time.sleep(2.5)
roost("tenant", "suspend", "another", *through(1))
clock.write_text("+0")
time.sleep(2.5)
status = thief()
verdict(status == 401, f"the revoked token gets {status} from the node whose clock was always right")
