"""The clients. Each database has one writer, which knows just what it should hold. Others read it, take its timers and follow the feed.

A writer retires for good, often just as a fault begins, so that no later commit hides a timer or a change that was missed.
"""
import asyncio, itertools, json, random, sqlite3, uuid
from asyncio import gather, sleep
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote
from world import Reply, World, now

DIGEST = "SELECT count(*) || ':' || coalesce(sum(id * v), 0) || ':' || coalesce(sum(length(pad) != v % 3000), 0) FROM t"
SCHEMA = ["CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, v, pad)", "CREATE TABLE IF NOT EXISTS roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)"]
HOT = "CREATE TABLE IF NOT EXISTS hot(id INTEGER PRIMARY KEY, v)"
GONE, RETRY = "gone", (0, 429, 503, 504)


def digest(rows: dict[int, int] | None) -> str:
    return GONE if rows is None else f"{len(rows)}:{sum(k * v for k, v in rows.items())}:0"


def pipeline(*statements: str) -> dict:
    return {"requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements] + [{"type": "close"}]}


def results(reply: Reply) -> list[Any]:
    """Each statement's rows, or its error's message."""
    return [r["error"]["message"] if r["type"] == "error" else [[v.get("value") for v in row] for row in r["response"]["result"]["rows"]]
            for r in json.loads(reply.body)["results"][:-1]]


def state_in(result: Any) -> str:
    return result[0][0] if isinstance(result, list) else GONE if "no such table" in result else result


def state_of_file(file: bytes) -> str:
    connection = sqlite3.connect(":memory:")
    try:
        if file:
            connection.deserialize(file)
        return connection.execute(DIGEST).fetchone()[0] if connection.execute("PRAGMA integrity_check").fetchone() == ("ok",) else "corrupt"
    except sqlite3.Error as error:
        return state_in(str(error))


@dataclass
class Database:
    name: str
    rows: dict[int, int] | None = None
    past: list[tuple[int, dict[int, int]]] = field(default_factory=list)
    fence: str | None = None
    ended: list[str] = field(default_factory=list)
    is_made: bool = False
    is_retired: bool = False
    is_resting: bool = False
    nudge: asyncio.Event = field(default_factory=asyncio.Event)
    wanted: str | None = None


class Load:
    def __init__(self, world: World) -> None:
        self.world, self.options, self.note, self.random = world, world.options, world.note, random.Random(world.options.seed)
        self.numbers, self.active, self.names = itertools.count(), {}, []
        self.is_over, self.has_format_5, self.tasks = False, not world.options.older, set()

    def spawn(self, work: Any) -> asyncio.Task:
        def done(task: asyncio.Task) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                task.print_stack()
                self.note("odd", now(), what=f"the check itself: {task.exception()!r}")
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(done)
        return task

    def node(self) -> int:
        return self.random.choice(self.world.all)

    def new_name(self) -> str:
        self.names.append(f"{self.random.choice('ab')}-{next(self.numbers)}")
        return self.names[-1]

    def odd(self, what: str, db: str, reply: Reply) -> None:
        self.note("odd", now(), what=f"{what} got {reply.status} {reply.code}", db=db, said=reply.body[:400].decode(errors="replace"))

    async def keyed(self, db: str, method: str, path: str, body: Any = b"", headers: dict | None = None, may_settle: bool = False) -> Reply:
        """Sends copies under one key until one has a final answer, or at times gives up and settles the key."""
        key = {"Idempotency-Key": str(uuid.uuid4()), "Roost-Not-After": int(now()) + 480}
        patience = self.random.choice([4, 8, 25])
        while (reply := await self.world.send(self.node(), method, f"/db/{db}{path}", body, key | (headers or {}), patience)).status in RETRY:
            await sleep(self.random.uniform(0.3, 1))
            patience = min(25, patience + 3)
            if may_settle and self.has_format_5 and self.random.random() < 0.15:
                while (reply := await self.world.send(self.node(), "POST", f"/db/{db}/settle", headers=key)).status in RETRY:
                    await sleep(0.7)
                break
        return reply

    def timer(self) -> tuple[str, int, str]:
        return f"t{self.random.randrange(3)}", int((now() + self.random.choice([-5, 0.5, 3, 8, 15, 25])) * 1000), uuid.uuid4().hex

    async def write(self, db: Database, fence: str | None = None, sets_timer: bool = False) -> None:
        rows, t0, value = dict(db.rows or {}), now(), self.random.randrange(10**9)
        changed = {len(rows) + 1, self.random.randint(1, len(rows) + 1)}
        rows |= dict.fromkeys(changed, value)
        timer = self.timer() if self.options.timers and self.has_format_5 and (sets_timer or self.random.random() < 0.1) else None
        undone = self.timer() if timer and self.random.random() < 0.3 else None
        set_timer = "INSERT OR REPLACE INTO roost_timers VALUES ('%s', %d, '%s')"
        statements = [*SCHEMA * (db.rows is None), "BEGIN", f"INSERT INTO t(v, pad) VALUES ({value}, randomblob({value % 3000 + 1}))",
                      f"UPDATE t SET v = {value}, pad = substr(randomblob(3000), 1, {value % 3000}) WHERE id IN ({','.join(map(str, changed))})",
                      *([set_timer % timer] if timer else []), *(["SAVEPOINT s", set_timer % undone, "ROLLBACK TO s"] if undone else []),
                      "COMMIT", "SELECT roost_epoch(), roost_owner()", DIGEST]
        reply = await self.keyed(db.name, "POST", "/v3/pipeline", pipeline(*statements), {"Roost-Fence": fence} if fence else None, may_settle=db.is_made)
        if fence and reply.code != "CANCELLED":
            self.note("fence", t0, db=db.name, should_hold=fence == db.fence, held=reply.status == 200)
        if reply.status != 200:
            return None if reply.code in ("CANCELLED", "FENCED") else self.odd("a write", db.name, reply)
        *steps, owner, found = results(reply)
        if any(isinstance(step, str) for step in steps):
            self.odd("a statement", db.name, reply)
        db.rows, db.is_made = rows, True
        db.past.append((reply.txid, rows))
        self.note("change", t0, db=db.name, what="write", state=digest(rows), found=state_in(found), txid=reply.txid, epoch=int(owner[0][0]), owner=owner[0][1], timer=timer)

    async def replace(self, db: Database, what: str) -> None:
        t0, name, txid, timer = now(), db.name, None, None
        if what == "delete":
            rows, reply = None, await self.keyed(name, "DELETE", "", may_settle=True)
        elif what == "import":
            rows, file = {k + 1: self.random.randrange(10**9) for k in range(self.random.choice([1, 5, self.options.import_rows, self.options.import_rows]))}, sqlite3.connect(":memory:")
            file.executescript(";".join(SCHEMA))
            file.executemany("INSERT INTO t VALUES (?, ?, substr(randomblob(3000), 1, ?))", [(k, v, v % 3000) for k, v in rows.items()])
            if self.options.timers and self.has_format_5:
                file.execute("INSERT INTO roost_timers VALUES (?, ?, ?)", timer := self.timer())
            file.commit()
            reply = await self.keyed(name, "PUT", "/file", file.serialize(), may_settle=True)
        elif what == "restore":
            point, rows = self.random.choice(db.past)
            reply = await self.keyed(name, "POST", "/restore", {"txid": point})
            txid = reply.status == 200 and json.loads(reply.body)["txid"]
        else:
            point, rows = self.random.choice(db.past) if self.random.random() < 0.3 else (None, db.rows)
            name = self.new_name()
            reply = await self.keyed(db.name, "POST", "/fork", {"to": name} | ({"txid": point} if point else {}))
        if reply.status != 200:
            return None if reply.code == "CANCELLED" else self.odd(what, name, reply)
        self.note("change", t0, db=name, what=what, state=digest(rows), txid=txid, timer=timer)
        if what != "fork":
            db.ended += [db.fence] * bool(db.fence)
            db.rows, db.fence, db.past = rows, None, db.past if rows else []

    async def lease(self, db: Database) -> None:
        if db.fence:
            reply = await self.keyed(db.name, "POST", "/lease", {"name": "run", "ttl": "0s", "fence": db.fence})
            if reply.status != 200:
                return self.odd("a release", db.name, reply)
        reply = await self.keyed(db.name, "POST", "/lease", {"name": "run", "ttl": "1h"})
        if reply.status != 200:
            return self.odd("a grant", db.name, reply)
        db.ended += [db.fence] * bool(db.fence)
        db.fence = json.loads(reply.body)["fence"]

    async def step(self, db: Database) -> None:
        what = db.wanted or self.random.choices(["write", "lease", "stale", "delete", "import", "restore", "fork"], [300, 8, 8, 1, 1, 1, 1])[0]
        db.wanted = None
        if db.rows is None or what in ("write", "timer") or (what in ("restore", "fork") and not db.past) or (what == "stale" and not db.ended):
            await self.write(db, db.fence if self.random.random() < 0.5 else None, what == "timer")
        elif what == "stale":
            await self.write(db, self.random.choice(db.ended))
        elif what == "run":
            if self.has_format_5 and (reply := await self.keyed(db.name, "POST", "/lease", {"name": "job", "ttl": "3s"})).status != 200:
                self.odd("a run's grant", db.name, reply)
        elif what == "lease":
            await (self.lease(db) if self.has_format_5 else sleep(0))
        else:
            await self.replace(db, what)

    async def writer(self, delay: float) -> None:
        await sleep(delay)
        while not self.is_over:
            db = Database(self.new_name())
            self.active[db.name], pace = db, self.random.choice([0.1] + [1] * 30 + [2.5] * 10) * self.options.pace
            while not self.is_over and (not db.is_retired or db.wanted):
                await self.step(db)
                db.nudge.clear()
                db.is_resting = self.random.random() < 0.01
                if not db.is_retired and not db.wanted and not self.is_over:
                    try:
                        await asyncio.wait_for(db.nudge.wait(), self.random.uniform(25, 80) if db.is_resting else self.random.uniform(0, 2 * pace))
                    except TimeoutError:
                        pass
            del self.active[db.name]
            await sleep(0 if self.is_over else self.random.uniform(5, 20))

    async def provoke(self) -> None:
        """Has writers begin every kind of change, for a fault to cut short. Most of them then retire."""
        working = [db for db in self.active.values() if not db.is_retired]
        for db in self.random.sample(working, min(len(working), self.options.burst)):
            db.wanted = self.random.choice(["timer", "timer", "timer", "run", "lease", "delete", "import", "restore", "fork"])
            db.is_retired = db.wanted == "run" or self.random.random() < 0.6
            db.nudge.set()
            await sleep(self.random.uniform(0, 3 / self.options.burst))

    def any_name(self) -> str | None:
        made = [db.name for db in self.active.values() if db.is_made and not db.is_retired and not db.is_resting]
        return self.random.choice(made) if made else None

    async def read(self, name: str, how: str, node: int, after: int = 0) -> Reply:
        t0, headers = now(), {"tail": {"Roost-After-Txid": after, "Roost-Wait": "12s"}, "strict": {"Roost-Read": "strict"}, "quick": {"Roost-Read": "quick"}}.get(how)
        if how == "export":
            reply = await self.world.send(node, "GET", f"/db/{name}/file")
        else:
            reply = await self.world.send(node, "POST", f"/db/{name}/v3/pipeline", pipeline(DIGEST), headers, 40)
        if reply.status in (200, 404):
            state = GONE if reply.status == 404 else state_of_file(reply.body) if how == "export" else state_in(results(reply)[0])
            self.note("read", t0, db=name, how=how, node=node, state=state, txid=reply.txid, after=after)
        elif reply.status not in RETRY and (self.has_format_5 or reply.code != "BAD_HEADER"):
            self.odd(how, name, reply)
        return reply

    async def readers(self) -> None:
        while True:
            await sleep(1 / self.options.reads)
            if name := self.any_name():
                self.spawn(self.read(name, self.random.choices(["read", "strict", "quick", "tail", "export"], [20, 10, 10, 10, 1])[0], self.node()))

    async def tail(self) -> None:
        while True:
            await sleep(1)
            name, after = self.any_name(), 0
            while self.has_format_5 and name in self.active and not self.active[name].is_retired:
                reply = await self.read(name, "tail", self.node(), after)
                after = max(after, reply.txid or 0)
                await sleep(0 if reply.status == 200 else 0.5)

    async def append(self, name: str) -> None:
        """One of a hot database's many writers."""
        while not self.is_over:
            t0, value = now(), uuid.uuid4().hex
            reply = await self.keyed(name, "POST", "/v3/pipeline", pipeline(HOT, f"INSERT INTO hot(v) VALUES ('{value}') RETURNING id"))
            self.note("append", t0, db=name, row=[results(reply)[1][0][0], value]) if reply.status == 200 else self.odd("an append", name, reply)
            await sleep(self.random.random() * 0.3)

    async def follow(self, name: str, reader: int) -> None:
        """Tails a hot database, from before it exists."""
        last, after = 0, 0
        while True:
            t0, headers = now(), {"Roost-After-Txid": after, "Roost-Wait": "5s"} if self.has_format_5 else None
            reply = await self.world.send(self.node(), "POST", f"/db/{name}/v3/pipeline", pipeline(f"SELECT id, v FROM hot WHERE id > {last}"), headers)
            if reply.status == 200 and isinstance(rows := results(reply)[0], list):
                self.note("followed", t0, db=name, reader=reader, rows=rows)
                last, after = int(rows[-1][0]) if rows else last, reply.txid
            await sleep(0.05)

    async def listings(self) -> None:
        while True:
            await sleep(5)
            t0, names, after = now(), [], ""
            while after is not None and (reply := await self.world.send(self.node(), "GET", f"/db?prefix=a-1&after={quote(after)}")).status == 200:
                names += (page := json.loads(reply.body))["databases"]
                after = page["next"]
            if after is None:
                self.note("listing", t0, prefix="a-1", names=names)

    async def bucket_exports(self) -> None:
        while True:
            await sleep(1)
            if name := self.any_name():
                t0, file = now(), self.world.dir / f"{uuid.uuid4()}.sqlite"
                code, said = await self.world.command("export", name, file, "--bucket=s3://rec/live", self.world.store)
                if code == 0:
                    self.note("read", t0, db=name, how="bucket", state=state_of_file(file.read_bytes()), txid=None)
                    file.unlink()
                else:
                    self.note("command", t0, what="export", db=name, code=code, said=said)

    async def feed(self, reader: str, prefix: str, token: str | None = None) -> None:
        cursor, headers = None, {"Authorization": "Bearer " + token} if token else None
        while True:
            t0, query = now(), [f"prefix={prefix}"] * bool(prefix and not token) + [f"cursor={quote(cursor or '')}", "wait=5s"] * bool(cursor)
            reply = await self.world.send(self.node(), "GET", "/changes" + "?" * bool(query) + "&".join(query), headers=headers)
            if reply.status == 200:
                page = json.loads(reply.body)
                self.note("feed", t0, reader=reader, prefix=prefix, changes=page["changes"])
                cursor = page["cursor"]
            elif reply.status not in RETRY and (self.has_format_5 or reply.code != "UPGRADE_NEEDED" and reply.status != 404):
                self.odd("the feed", reader, reply)
            await sleep(0.2 if reply.status == 200 else 0.5)

    async def finish_timer(self, due: dict, delay: float) -> None:
        await sleep(delay)
        t0, sql = now(), f"DELETE FROM roost_timers WHERE name = '{due['name']}' RETURNING payload"
        reply = await self.keyed(due["db"], "POST", "/v3/pipeline", pipeline(sql), {"Roost-Fence": due["fence"]})
        if reply.status == 200:
            self.note("done", t0, db=due["db"], name=due["name"], fence=due["fence"], payload=due["payload"], deleted=results(reply)[0], txid=reply.txid)
        elif reply.code not in ("FENCED", "REPLY_DELETED"):
            self.odd("a timer's end", due["db"], reply)

    async def worker(self, node: int | None = None) -> None:
        """Some of its timers it finishes too late, and some never."""
        while True:
            t0 = now()
            reply = await self.world.send(self.node() if node is None else node, "POST", "/due?limit=20&wait=5s&ttl=4s")
            if reply.status == 200:
                for due in json.loads(reply.body)["due"]:
                    if due.get("lease"):
                        self.note("run due", t0, **due)
                        self.spawn(self.keyed(due["db"], "POST", "/v3/pipeline", pipeline("SELECT 1"), {"Roost-Lease": "job; ttl=0s"}) if node is None else sleep(0))
                        continue
                    self.note("due" if node is None else "restored due", t0, **due)
                    if node is None and (self.is_over or self.random.random() < 0.93):
                        self.spawn(self.finish_timer(due, 0 if self.is_over else self.random.choice([0] * 8 + [4, 9])))
            elif reply.status not in RETRY and (self.has_format_5 or reply.code != "UPGRADE_NEEDED" and reply.status != 404):
                self.odd("a call for timers", "", reply)
            await sleep(0.05 if reply.status == 200 else 0.5)

    async def read_all(self, node: int | None = None, window: dict | None = None) -> None:
        """Reads every database: of the fleet, or of the backup that `node` serves, which was made in `window`."""
        async def one(name: str) -> None:
            async with turns:
                t0 = now()
                while (reply := await self.world.send(self.node() if node is None else node, "POST", f"/db/{name}/v3/pipeline",
                                                      pipeline(DIGEST, "SELECT name, due_ms, payload FROM roost_timers", "SELECT roost_lease('job')"), {"Authorization": "Bearer " + token})).status in RETRY and now() < t0 + 60:
                    await sleep(0.5)
                if reply.status not in (200, 404):
                    return self.odd("the last read" if window is None else "a backup's read", name, reply)
                found, timers, run = results(reply) if reply.status == 200 else ("no such table", [], [["free"]])
                noted = self.note("read", t0, db=name, how="backup" if window else "last", state=state_in(found), txid=None if window else reply.txid, timers=timers if isinstance(timers, list) else [])
                noted |= window or {"run": run[0][0]}
        turns, token = asyncio.Semaphore(60), (await self.world.command("token", "create", "--admin", "--read-only"))[1].split()[-1]
        await gather(*map(one, self.names))
