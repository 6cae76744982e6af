"""With a full disk, a node of 256 MiB answers 429 to every export of a 5 MB database with an FTS5 index. Before 7488510f it sent it.
`shorten` writes the merged index a second time into the Overlay, which keeps both copies in memory. --control leaves the disk sound."""
import resource, signal
from fleet import *

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGXFSZ])
fleet = Fleet()
fleet.start(0, "--memory-mb", 256)
if "--control" not in sys.argv:
    resource.prlimit(fleet.nodes[0].pid, resource.RLIMIT_FSIZE, (0, 0))
words = " || ' ' || ".join(["hex(randomblob(8))"] * 10)
fill = f"WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM c WHERE i<600) INSERT INTO s SELECT {words} FROM c"
for sql in ["CREATE VIRTUAL TABLE s USING fts5(x)", *[fill] * 22, "DELETE FROM s WHERE rowid = 1"]:
    assert any(fleet.sql(0, "a", sql) == (200, [[]]) or time.sleep(0.5) for _ in range(40))
size = json.loads(fleet.http(0, "GET", "/db/a")[1])["size_bytes"]
got = [time.sleep(2) or fleet.http(0, "GET", "/db/a/file")[0] for _ in range(4)]
verdict(200 in got, f"four exports of {size} bytes got {got}")
