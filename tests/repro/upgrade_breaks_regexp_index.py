"""An index that f8073616 built with REGEXP disagrees with its rows after the upgrade: queries are wrong.
Needs $ROOST_OLD: the binaries of f8073616. With `reindexed`, the upgrade is followed by its documented step."""
import os, subprocess, sys
import fleet as library
from fleet import BIN, Fleet, Path, verdict

fleet, earlier = Fleet(), Path(os.environ["ROOST_OLD"]).resolve()
library.BIN = earlier
fleet.start(0)
fleet.sql(0, "a", "CREATE TABLE t(x)", r"CREATE INDEX i ON t(x REGEXP '\B')", "INSERT INTO t VALUES ('aéb'), ('ab')")
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
library.BIN = BIN
fleet.start(0)
if "reindexed" in sys.argv:
    subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--prefix", "", "REINDEX"], check=True)
query = r"SELECT x FROM t {} WHERE (x REGEXP '\B') = 1"
indexed, scanned, check = fleet.sql(0, "a", query.format(""), query.format("NOT INDEXED"), "PRAGMA integrity_check")[1]
verdict(indexed == scanned and check == [["ok"]], f"by index {indexed}, by scan {scanned}, check {check}")
