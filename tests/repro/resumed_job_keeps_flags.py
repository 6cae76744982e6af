"""docs/commands.md: with no --job, a script that has already finished exits 1. But a run that is resumed with the --after that the command advises
can leave the "unfinished" rows behind. The next night's run is then skipped in every database, and exits 0.
Here the first database is slower than the others, as a sleeper is. With --hash it is not, and the fleet was created in format 3, so it lists by hash.
With --control the run is resumed without --after."""
import re, subprocess, sys, time
import stored
from fleet import BIN, KEYS, Fleet, each, verdict

by_hash = "--hash" in sys.argv
fleet = Fleet()
if by_hash:
    store = f"http://127.0.0.1:{fleet.bucket_port}"
    stored.upload("format-3-d96828e8", f"{store}/repro", lambda key: key == "fleet" or key == "policy" or key.startswith("rules/"))
    subprocess.run([BIN / "roost", "upgrade", "--bucket", "s3://repro", "--endpoint", store], env=KEYS, check=True, capture_output=True)
fleet.start(0)
slow = set()
url = f"http://127.0.0.1:{fleet.proxy(lambda _, path: time.sleep(1) if any(path.startswith(f'/db/{it}/') for it in slow) else None, fleet.ports[0])}"


def roost(*words):
    return subprocess.run([BIN / "roost", *words, "--url", url], env={}, capture_output=True, text=True)


def nightly(*flags):
    return roost("sql", "--prefix", "u", "DELETE FROM t", *flags)


def everywhere(sql, names):
    return each(lambda name: fleet.sql(0, name, sql)[1][0], names)


everywhere("CREATE TABLE t AS SELECT 1 AS x", [f"u{n:02}" for n in range(40)])
names = roost("list").stdout.split()
slow.update([] if by_hash else names[:1])
broken = names[names.index(min(names[20:-1])) + 1]
assert fleet.sql(0, broken, "ALTER TABLE t RENAME TO other") == (200, [[]])
first = nightly()
assert first.returncode == 1, first
assert fleet.sql(0, broken, "ALTER TABLE other RENAME TO t") == (200, [[]])
advised = re.search(r"--after \w+", first.stdout + first.stderr)[0].split()
resumed = nightly(*([] if "--control" in sys.argv else advised))
assert resumed.returncode == 0, resumed
everywhere("INSERT INTO t VALUES (2)", names)
again = nightly()
left = sum(int(count) for [[count]] in everywhere("SELECT count(*) FROM t", names))
verdict(again.returncode != 0 or not left, f"the run after the one that finished exits {again.returncode}, and leaves {left} of 40 rows")
