"""A job that is resumed twice with --after leaves a flag in the middle of the listing. Its next run from there skipped every database, and exited 0."""
import subprocess
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
def job(prefix, *flags):
    return subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", "--parallel=1", "--prefix", prefix, "DELETE FROM t", *flags], capture_output=True).returncode

for n in range(6):
    fleet.sql(0, f"a-{n}", f"CREATE TABLE {'other' if n in (2, 4) else 't'}(x)")
assert job("a-") == 1
for n, code in (2, 1), (4, 0):
    fleet.sql(0, f"a-{n}", "ALTER TABLE other RENAME TO t")
    assert job("a-", "--after", f"a-{n - 1}") == code
codes = [job(f"a-{n}") for n in range(6)]
verdict(codes == [1] * 6, f"the runs that skipped their database exited with {codes}")
