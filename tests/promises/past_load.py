"""The clients of past.py. Each keeps a family of databases: it writes, goes back, forks and deletes, with other writers at work meanwhile.

A write has an id, reads the id of the write before it from `head`, and leaves its own there. So every state has a name, and the judge can compute its rows.
"""
import contextlib, copy, datetime, json, sqlite3, threading, time, traceback
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from chores import command
from load import RETRY, Client, now, read_file, short

CONTENTS, ROW_BYTES, PATIENCE_S = ["SELECT id FROM head", "SELECT slot, body FROM t"], 16_000, 180
# For each family: its megabytes, its writers, and whether it lets its database fall asleep.
FAMILIES = [(50, 2, False), (20, 2, False), (8, 8, False), *[(3, 2, False)] * 5, *[(1, 1, False)] * 4, (20, 1, True), *[(3, 1, True)] * 7, *[(1, 2, True)] * 16, *[(0.2, 1, True)] * 140]
# The sleepers all wake on this beat, so that enough of them fall asleep together to share an archive.
BEAT_S = 90
# A time names the commit that was acknowledged this long before it, or a later one.
AFTER_S = 0.02
WALL_AHEAD_S = max(time.time() - now() for _ in range(100))


def ask(c: Client, kind: str, db: str, method: str, path: str = "", body: object = None, **notes: object) -> dict:
    return insist(c, c.op(kind, db, method, f"/db/{db}{path}", json.dumps(body) if isinstance(body, dict) else body, keyed=method != "GET", **notes), 30)


def insist(c: Client, op: dict, timeout: float) -> dict:
    c = copy.copy(c)  # A client holds one reply at a time.
    while (e := c.send(op, timeout))["status"] in RETRY and now() < e["since"] + PATIENCE_S:
        time.sleep(c.rng.uniform(0.1, 0.5))
    return e


def export(c: Client, db: str, point: dict | None = None, kind: str = "export", **notes: object) -> dict:
    query = "".join(f"?{name}={value}" for name, value in on_the_wire(point or {}).items())
    return ask(c, kind, db, "GET", "/file" + query, queries=CONTENTS, point=point or {}, **notes)


def on_the_wire(point: dict) -> dict:
    """The record has times by the machine's monotonic clock."""
    if "at" not in point:
        return point
    return {"at": datetime.datetime.fromtimestamp(point["at"] + WALL_AHEAD_S, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")}


class Family:
    def __init__(self, c: Client, megabytes: float, writers: int, naps: bool) -> None:
        self.c, self.slots, self.writers, self.naps = c, int(megabytes * 1e6 / ROW_BYTES), writers, naps
        self.db, self.seen, self.kept = self.name(), [], []

    def name(self) -> str:
        return f"past.{next(self.c.ids)}"

    def saw(self, txid: int) -> None:
        self.seen.append((txid, now()))

    def point(self) -> dict:
        txid, at = self.c.rng.choice(self.seen)
        time.sleep(AFTER_S)
        return self.c.rng.choice([{"txid": txid}, {"txid": txid}, {"at": at + AFTER_S}])

    def write(self) -> None:
        c, dice = self.c, self.c.rng.random()
        id, slot = next(c.ids), c.rng.randrange(self.slots)
        if dice < 0.01:
            change, notes = f"DELETE FROM t WHERE slot BETWEEN {slot} AND {slot + 9}", {"removes": list(range(slot, slot + 10))}
        else:
            body = c.rng.randbytes(c.rng.randrange(1, 400_000 if dice < 0.02 else 32_000 if dice < 0.4 else 1000))
            change, notes = (f"REPLACE INTO t VALUES ({slot}, ?)", body), {"stores": [[slot, short(body)]]}
        e = insist(c, c.sql("write", self.db, ["BEGIN IMMEDIATE", CONTENTS[0], change, f"UPDATE head SET id = {id}", "COMMIT"], state=id, **notes), 4)
        if e["status"] == 200 and "txid" not in e:
            e["txid"] = ask(c, "describe", self.db, "GET")["got"][0]["txid"]
            c.run.note(**e)
        if e["status"] == 200:
            self.saw(e["txid"])

    @contextlib.contextmanager
    def being_written(self) -> Iterator[None]:
        def write_on() -> None:
            while not done.wait(self.c.rng.uniform(0, 0.5 if self.naps else 0.1)):
                self.write()
        done = threading.Event()
        with ThreadPoolExecutor(self.writers) as pool:
            writers = [pool.submit(write_on) for _ in range(self.writers)]
            try:
                yield
            finally:
                done.set()
        for writer in writers:
            writer.result()

    def import_a_file(self) -> None:
        """Its reply has no txid, so nobody may write until that has been asked for."""
        id, file, rows = next(self.c.ids), sqlite3.connect(":memory:"), [(slot, self.c.rng.randbytes(ROW_BYTES)) for slot in range(self.slots)]
        file.executescript(f"CREATE TABLE head AS SELECT {id} AS id; CREATE TABLE t(slot INTEGER PRIMARY KEY, body)")
        file.executemany("INSERT INTO t VALUES (?, ?)", rows)
        file.commit()
        if (e := ask(self.c, "import", self.db, "PUT", "/file", file.serialize()))["status"] == 200:
            got = ask(self.c, "describe", self.db, "GET")["got"]
            self.c.run.note(**e | {"got": got, "state": id, "stores": [[slot, short(body)] for slot, body in rows]})
            self.saw(got[0]["txid"])

    def restore(self) -> None:
        point = self.point()
        if (e := ask(self.c, "restore", self.db, "POST", "/restore", on_the_wire(point), point=point))["status"] == 200:
            self.saw(e["got"][0]["txid"])

    def export(self) -> None:
        export(self.c, self.db, self.point())

    def export_with_no_node(self) -> None:
        run, point, since = self.c.run, self.point(), now()
        file, flags = run.dir / f"{self.db}.sqlite", [f"--{name}={value}" for name, value in on_the_wire(point).items()]
        op = next(self.c.ids)
        code = command(self.c, "unpack", ["export", self.db, file, *flags, "--json", *run.bucket], PATIENCE_S, of=op)
        run.note(kind="bucket_export", op=op, db=self.db, point=point, since=since, t1=now(), status=None if code else 200, got=[] if code else read_file(file.read_bytes(), CONTENTS))
        file.unlink(missing_ok=True)

    def fork(self) -> str | None:
        child, point = self.name(), self.c.rng.choice([{}, self.point()])
        return child if ask(self.c, "fork", self.db, "POST", "/fork", {"to": child, **on_the_wire(point)}, to=child, point=point)["status"] == 200 else None

    def keep_a_fork(self) -> None:
        """Nothing reads it until its source has moved on, or gone."""
        self.kept += filter(None, [self.fork()])
        if len(self.kept) > 3:
            db = self.kept.pop(self.c.rng.randrange(1, 3))
            export(self.c, db)
            ask(self.c, "delete", db, "DELETE")

    def go_on_with_a_fork(self) -> None:
        """The source is deleted while it is being forked, exported and restored."""
        def delete() -> None:
            time.sleep(self.c.rng.uniform(0, 1))
            ask(self.c, "delete", self.db, "DELETE")
        if heir := self.fork():
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda act: act(), [self.keep_a_fork, self.export, self.restore, delete]))
            self.db, self.seen = heir, []
            self.write()

    def live(self) -> None:
        c = self.c
        acts = [self.export] * 8 + [self.export_with_no_node] * 3 + [self.restore] * 3 + [self.keep_a_fork] * 5
        moves_on = c.rng.choice([0, 0.02, 0.2])  # Only a database that lives long has history that expires.
        self.import_a_file()
        # An earlier build gives no txid with a write, and passes over one in a request.
        while not c.run.deployed.exists() and c.going(0.05 + 4 * self.naps):
            self.write()
        while c.going():
            with self.being_written():
                c.going(3)
                ask(c, "extent", self.db, "GET", "/history")
                c.rng.choice(acts)()
            if c.rng.random() < 0.05:
                self.import_a_file()
            if c.rng.random() < moves_on * (1 + 2 * self.naps):
                self.go_on_with_a_fork()
            if self.naps:
                time.sleep(max(0, min(BEAT_S - (now() - c.run.began) % BEAT_S, c.run.ends - now())))
                for act in c.rng.sample(acts, 2):
                    act()


def archivist(c: Client) -> None:
    """Kills every other backup, and ends with one that began under load and has finished."""
    words = ["backup", *c.run.bucket, "--to", c.run.vault[1], "--to-endpoint", c.run.vault[3], "--requests-per-s", 300]
    while c.going(10):
        command(c, "archive", words, c.rng.uniform(1, 5))
        command(c, "archive", words, PATIENCE_S)


def work(run: object, share: int, shares: int) -> None:
    def play(number: int) -> None:
        try:
            archivist(Client(run, number, "admin")) if number == len(FAMILIES) else Family(Client(run, number, "past"), *FAMILIES[number]).live()
        except Exception:
            run.note(kind="trouble", text=traceback.format_exc())
    numbers = range(share, len(FAMILIES) + 1, shares)
    with ThreadPoolExecutor(len(numbers)) as pool:
        list(pool.map(play, numbers))
