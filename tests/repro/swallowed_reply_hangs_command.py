"""A proxy passes a request on, swallows its reply, and keeps the connection open. `roost import` and `roost export` then waited for as long
as the node lived. An export must end, and an import must send no second copy beside its first. It idles for a minute.
With `imports`, those must end too, apply only once, and report a swallowed refusal. They still wait for an hour."""
import sqlite3
from fleet import *

fleet, seen, sent = Fleet(nodes=1), set(), []
sound, damaged = fleet.dir / "sound.db", fleet.dir / "damaged.db"
sqlite3.connect(sound).executescript("CREATE TABLE t(x); INSERT INTO t VALUES (1)")
damaged.write_bytes(sound.read_bytes()[:4096] + b"\xff" * 4096)
fleet.sql(0, "source", "CREATE TABLE t(x)", "INSERT INTO t VALUES (7)")


def swallow_the_first(method, path):
    if path.endswith("/file") and path not in seen:
        seen.add(path)
        if path == "/db/applied/file":
            assert fleet.sql(0, "applied", "INSERT INTO t VALUES (2)") == (200, [[]])
        time.sleep(3600)


def run(words, seconds=110):
    try:
        return subprocess.run([BIN / "roost", *words, "--url", url], capture_output=True, timeout=seconds).returncode
    except subprocess.TimeoutExpired:
        return "hung"


def swallow_unsent(method, path):
    sent.append(path)
    if "unsent" in path:
        swallow_the_first(method, path)


url = f"http://127.0.0.1:{fleet.proxy(swallow_unsent, fleet.ports[0], before_reply=swallow_the_first)}"
if "imports" not in sys.argv:
    _, code = each(lambda it: run(*it), [(["import", "applied", sound], 70), (["export", "source", fleet.dir / "out.db"],)])
    copies = sent.count("/db/applied/file")
    verdict(code == 0 and copies == 1, f"the export ended with {code}, and the import sent {copies} copies")
codes = each(run, [["import", "applied", sound], ["import", "unsent", sound], ["import", "refused", damaged], ["export", "source", fleet.dir / "out.db"]])
sums = [fleet.sql(0, db, "SELECT sum(x) FROM t")[1] for db in ("applied", "unsent")]
verdict(codes == [0, 0, 1, 0] and sums == [[[["3"]]], [[["1"]]]], f"the commands ended with {codes}, and the imports hold {sums}")
