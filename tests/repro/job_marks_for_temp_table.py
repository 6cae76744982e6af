"""A report for `roost sql --prefix` that uses a TEMP table or view writes nothing, and f8073616 ran it every time. Now it is taken for a job:
it commits a mark to every database, and its second run prints no rows and exits 0.

Breaks N2, and "a query leaves no mark and runs every time". The control uses a WITH in place of the TEMP view.
"""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
assert fleet.sql(0, "agent-1", "CREATE TABLE t AS SELECT 42 AS x") == (200, [[]])
report = ("WITH v AS (SELECT x FROM t)" if "--control" in sys.argv else "CREATE TEMP VIEW v AS SELECT x FROM t;") + " SELECT x FROM v"
runs = [subprocess.run([BIN / "roost", "sql", "--prefix", "agent-", report, "--csv"], capture_output=True, text=True, check=True,
                       env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"}).stdout for _ in range(2)]
assert "42" in runs[0]
tables = fleet.sql(0, "agent-1", "SELECT name FROM sqlite_schema")[1][0]
verdict(runs[0] == runs[1] and tables == [["t"]], f"the two runs printed {runs}, and the database has {tables}")
