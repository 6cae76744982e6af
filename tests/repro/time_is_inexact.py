"""A lone node is paused together with its clocks, and commits as soon as it runs again. That commit is stamped before the pause's
end, so a fork as of a time within the pause has a row that was written later. With `--control` the node's clocks count the pause."""
import datetime, json, signal, sys, time
from fleet import Fleet, StoppedClock, verdict

fleet = Fleet()
clock = StoppedClock(fleet)
fleet.start(0, env=clock.env)
assert fleet.sql(0, "db", "CREATE TABLE t AS SELECT 1 AS x")[0] == 200
fleet.nodes[0].send_signal(signal.SIGSTOP)
time.sleep(3)
within = datetime.datetime.now(datetime.timezone.utc).isoformat()
time.sleep(5)
clock.hide(0 if "--control" in sys.argv else 7_500_000_000)
fleet.nodes[0].send_signal(signal.SIGCONT)
assert fleet.sql(0, "db", "INSERT INTO t VALUES (2)")[0] == 200
status, said = fleet.http(0, "POST", "/db/db/fork", json.dumps({"to": "then", "at": within}))
found = fleet.sql(0, "then", "SELECT group_concat(x) FROM t")[1] if status < 300 else said
verdict(found == [[["1"]]] or b"A clock may have been wrong" in said, f"a fork as of 5 s before row 2 was written got {status}, {found}")
