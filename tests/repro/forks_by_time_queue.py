"""Each fork at a time keeps its turn while it waits half a second for a reading of the store's clock. So a burst of them is
refused. With `--control` the forks name a txid."""
import collections, datetime, json, sys, threading, time
from fleet import Fleet, each, verdict

fleet, other = Fleet(nodes=1), []
for name in ("db", "other"):
    assert fleet.sql(0, name, "CREATE TABLE t(x)")[0] == 200
point = {"txid": 1} if "--control" in sys.argv else {"at": datetime.datetime.now(datetime.timezone.utc).isoformat()}


def export():
    began = time.time()
    other.append((fleet.http(0, "GET", "/db/other/file")[0], round(time.time() - began, 1)))


(timer := threading.Timer(1, export)).start()
began = time.time()
got = collections.Counter(each(lambda i: fleet.http(0, "POST", "/db/db/fork", json.dumps({"to": f"f{i}", **point}))[0], range(120), 120))
took = time.time() - began
timer.join()
verdict(got == {200: 120} and took < 5, f"120 forks got {dict(got)} in {took:.1f} s. Another database's export: {other}")
