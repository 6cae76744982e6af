"""With a full disk, a node of 256 MiB answers 429 to an export, a fork and a restore of an earlier state of 12 MB that it wrote itself.

A limit on the size of the node's files stands in for the full disk. `--control` leaves it out.
"""
import resource, signal
from fleet import *

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGXFSZ])
fleet = Fleet()
fleet.start(0, "--memory-mb", 256)
if "--control" not in sys.argv:
    resource.prlimit(fleet.nodes[0].pid, resource.RLIMIT_FSIZE, (0, 0))
fleet.sql(0, "a", "CREATE TABLE t(x)")
for _ in range(3):
    assert any(fleet.sql(0, "a", "INSERT INTO t " + rows(40, 100_000))[0] == 200 or time.sleep(0.5) for _ in range(40))
txid = json.loads(fleet.http(0, "GET", "/db/a")[1])["txid"]
assert any(fleet.sql(0, "a", "DELETE FROM t")[0] == 200 or time.sleep(0.5) for _ in range(40))
asks = [
    ("GET", f"/db/a/file?txid={txid}"),
    ("POST", "/db/a/fork", json.dumps({"txid": txid, "to": "b"})),
    ("POST", "/db/a/restore", json.dumps({"txid": txid})),
]
got = [next((status for _ in range(3) if (status := fleet.http(0, *ask)[0]) != 429), 429) for ask in asks]
verdict(got == [200] * 3, f"in three tries each, an export, a fork and a restore got {got}")
