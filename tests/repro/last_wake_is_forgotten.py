"""Sleepers wake and commit, and their node is killed. Their records are then set back, or with `removed` are removed with their markers.
The dead node's log has the commits, so its successor must not answer 200 with the older or an empty database.
With `commands` no successor starts, and `export --bucket` and a backup must refuse them.

On this budget the catalogue hears of a wake up to 30 s late. The control stops the node with SIGTERM, and every database answers DAMAGED.
"""
import re, subprocess, sys
import layout
from fleet import BIN, KEYS, Fleet, each, verdict

fleet, BUDGET, NAMES = Fleet(), ("--bucket-writes-per-s", 60), [f"a{i}" for i in range(16)]


def keys(kind: str) -> list[str]:
    return [f"/repro/{key}" for key in layout.sizes(lambda query: fleet.ask_bucket("GET", "/repro" + query)[1].decode(), kind)]


def answer(node: int, name: str, sql: str) -> tuple[int, list]:
    return next(reply for _ in range(20) if (reply := fleet.sql(node, name, sql))[0] in (200, 500))


def make_sleeper(name: str) -> None:
    assert answer(0, name, "CREATE TABLE IF NOT EXISTS t(x)") == (200, [[]])
    assert any(fleet.http(0, "PUT", f"/db/{name}/file", fleet.http(0, "GET", f"/db/{name}/file")[1])[0] == 200 for _ in range(20))


fleet.start(0, *BUDGET)
is_removed = "removed" in sys.argv
if not is_removed:
    each(make_sleeper, NAMES, 4)
older = {key: fleet.ask_bucket("GET", key)[1] for key in keys(layout.RECORDS)}
assert each(lambda name: answer(0, name, "CREATE TABLE IF NOT EXISTS acknowledged(x)"), NAMES) == [(200, [[]])] * len(NAMES)
fleet.nodes[0].terminate() if "--control" in sys.argv else fleet.nodes[0].kill()
fleet.nodes[0].wait()
for key in keys(layout.RECORDS) + keys(layout.MARKERS) if is_removed else []:
    fleet.ask_bucket("DELETE", key)
for key, record in older.items():
    fleet.ask_bucket("PUT", key, record)
if "commands" in sys.argv:
    place = ["--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"]
    roost = lambda *words: subprocess.run([BIN / "roost", *words, *place], env=KEYS, capture_output=True, text=True)
    exits = [roost("export", name, fleet.dir / "file").returncode for name in NAMES]
    backup = roost("backup", "--to", "s3://vault/fleet", "--to-endpoint", place[-1])
    refused = [name for name in NAMES if re.search(rf"entities/{name}\b", backup.stderr)]
    verdict(exits == [7] * len(NAMES) and (backup.returncode, refused) == (7, NAMES), f"the exports ended with {exits}, and the backup refused {refused}")
fleet.start(1, *BUDGET)
answers = each(lambda name: answer(1, name, "SELECT * FROM acknowledged"), NAMES)
wrong = [reply for reply in answers if reply[0] == 200 and reply[1] != [[]]]
verdict(not wrong, f"{len(wrong)} of {len(NAMES)} databases lack an acknowledged commit, with no error: {wrong[:1]}")
