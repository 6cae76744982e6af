#!/usr/bin/env python3
"""Times large commits, cold scans and whole-database transfers on one node and a `cloud` bucket, and checks each result.

    tests/ceilings/transfers.py DIR_WITH_THE_BINARIES FORMAT MEGABYTES... [--runs N]

Each run has a new database. Its rows are 500 random bytes, which do not compress, under one index. It prints milliseconds: the median, the least and the most.
"""
import argparse, collections, json, shutil, sqlite3, statistics, sys, time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "repro"))
from fleet import Fleet, each, rows

SCAN = "SELECT count(*) || ' ' || sum(unicode(hex(substr(x, -1)))) FROM t"
times: dict[str, list[float]] = collections.defaultdict(list)


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.monotonic()
    yield
    times[what].append((time.monotonic() - began) * 1000)


def call(what: str, method: str, path: str, body: bytes | str | None = None) -> bytes:
    with timed(what):
        status, reply = fleet.http(0, method, path, body, timeout=300)
    assert status in (200, 201), reply
    return reply


def scan(db: str) -> str:
    return fleet.sql(0, db, SCAN)[1][0][0][0]


def scan_file(file: bytes) -> str:
    with closing(sqlite3.connect(":memory:")) as stock:
        stock.deserialize(file[:18] + b"\1\1" + file[20:])
        return stock.execute(SCAN).fetchone()[0]


def new_file(megabytes: float) -> bytes:
    with closing(sqlite3.connect(":memory:")) as stock:
        stock.executescript("CREATE TABLE t (id INTEGER PRIMARY KEY, x); CREATE INDEX i ON t (id / 7);"
                            f"INSERT INTO t (x) {rows(int(megabytes * 1900), 500)}")
        return stock.serialize()


def start() -> None:
    fleet.start(0, "--test-format", args.format, threads=4)


def change_and_go_back(db: str, megabytes: float) -> None:
    def change(_: int) -> None:
        assert fleet.sql(0, db, "UPDATE t SET x = randomblob(500) WHERE id = (SELECT 1 + abs(random()) % max(id) FROM t)")[0] == 200
    each(change, range(300))
    txid, expected = json.loads(fleet.http(0, "GET", f"/db/{db}")[1])["txid"], scan(db)
    fleet.sql(0, db, "DELETE FROM t WHERE id < 100")
    assert scan_file(call(f"export at, {megabytes} MB", "GET", f"/db/{db}/file?txid={txid}")) == expected
    call(f"fork at, {megabytes} MB", "POST", f"/db/{db}/fork", json.dumps({"to": db + "-fork", "txid": txid}))
    call(f"restore, {megabytes} MB", "POST", f"/db/{db}/restore", json.dumps({"txid": txid}))
    assert scan(db) == scan(db + "-fork") == expected


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binaries")
parser.add_argument("format", type=int)
parser.add_argument("megabytes", type=float, nargs="+")
parser.add_argument("--runs", type=int, default=5)
args = parser.parse_args()
fleet = Fleet("--latency", "cloud", "--stream-mb-s", 80)
start()
databases = {f"db-{size}-{run}": size for size in args.megabytes for run in range(args.runs)}
sums = {}
for db, size in databases.items():
    sums[db] = scan_file(file := new_file(size))
    call(f"import, {size} MB", "PUT", f"/db/{db}/file", file)
    assert scan_file(call(f"export, {size} MB", "GET", f"/db/{db}/file")) == sums[db]
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
shutil.rmtree(fleet.dir / "n0")
start()
time.sleep(5)
for db, size in databases.items():
    with timed(f"cold scan, {size} MB"):
        assert scan(db) == sums[db]
for db, size in databases.items() if args.format > 3 else []:
    change_and_go_back(db, size)
fleet.sql(0, "large", "CREATE TABLE t (x)")
for _ in range(6 * args.runs):
    with timed("commit, 1 MB"):
        assert fleet.sql(0, "large", "INSERT INTO t VALUES (randomblob(1000000))") == (200, [[]])
for what, each_ms in sorted(times.items()):
    print(f"{what:24}{statistics.median(each_ms):7.0f}{min(each_ms):7.0f}{max(each_ms):7.0f}")
