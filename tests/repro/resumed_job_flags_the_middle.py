"""A job that is resumed twice with --after leaves a flag in the middle of the listing. Its next run from there skipped every database, and exited 0.
With `passes-failures`, the last --after passes over databases that have failed."""
import subprocess, sys
from fleet import BIN, Fleet, each, verdict

fleet = Fleet(nodes=1)
def job(prefix, *flags, parallel=1):
    return subprocess.run([BIN / "roost", "sql", "--url", f"http://127.0.0.1:{fleet.ports[0]}", f"--parallel={parallel}", "--prefix", prefix, "DELETE FROM t", *flags], capture_output=True).returncode

for n in range(6):
    fleet.sql(0, f"a-{n}", f"CREATE TABLE {'other' if n in (2, 4) else 't'}(x)")
assert job("a-") == 1
for n, code in (2, 1), (4, 0):
    fleet.sql(0, f"a-{n}", "ALTER TABLE other RENAME TO t")
    assert job("a-", "--after", f"a-{n - 1}") == code

# A first run that fails on very many databases sets its flags far into the listing.
names = [f"b-{n:03}" for n in range(516)]
each(lambda name: fleet.sql(0, name, f"CREATE TABLE {'t' if name in names[513:515] else 'other'}(x)"), names)
wide = lambda *flags: job("b-", *flags, parallel=32)
assert wide("--keep-going") == 1
if "passes-failures" not in sys.argv:
    each(lambda name: fleet.sql(0, name, "ALTER TABLE other RENAME TO t"), names[:513])
    assert wide() == 1
fleet.sql(0, names[515], "ALTER TABLE other RENAME TO t")
assert wide("--after", names[514]) == 0
codes = [job(name) for name in [f"a-{n}" for n in range(6)] + names[513:515]]
verdict(codes == [1] * 8, f"the runs that skipped their database exited with {codes}")
