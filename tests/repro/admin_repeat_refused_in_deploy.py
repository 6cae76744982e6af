"""In a rolling deploy, an owner of this release commits an admin token's keyed write and dies. An owner of the earlier release takes over,
and answers the very same request with 400 IDEMPOTENCY_KEY_REUSED. The docs then advise a new key, under which it applies twice.

Breaks D7. Needs $ROOST_OLD: the binaries of the last release. The control's token has a subject.
"""
import json, os, subprocess, sys, time
from pathlib import Path
import fleet as harness
from fleet import BIN, Fleet, verdict

fleet = Fleet()


def token(*words):
    return subprocess.run([BIN / "roost", "token", *words], cwd=fleet.dir, env={}, check=True, capture_output=True, text=True).stdout.strip()


token("keygen")
for i, binaries in enumerate([Path(os.environ["ROOST_OLD"]).resolve(), BIN]):
    harness.BIN = binaries
    fleet.start(i, "--keys", fleet.dir / "roost.pub")
time.sleep(2)
subject = ["--subject", "ann"] * ("--control" in sys.argv)
admin = {"Authorization": "Bearer " + token("create", "--admin", *subject, "--expires-in", "1h")}
db = next(db for k in range(200) for db in [f"db{k}"]
          if fleet.sql(1, db, "CREATE TABLE t(x)", "SELECT roost_owner()", headers=admin) == (200, [[], [["n1"]]]))
body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES (1)"}}, {"type": "close"}]})


def write():
    return fleet.http(0, "POST", f"/db/{db}/v3/pipeline", body, admin | {"Idempotency-Key": "once"})


first = write()
assert first[0] == 200
fleet.kill(1)
repeat = next(it for it in (write() for _ in range(5)) if it[0] not in (503, 504))
assert fleet.sql(0, db, "SELECT count(*) FROM t", headers=admin) == (200, [[["1"]]])
verdict(repeat == first, f"the write applied, and its repeat got {repeat[0]} {repeat[1][:200].decode()}")
