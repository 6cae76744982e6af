"""The clients. They judge nothing: they record what they sent and what came back.

Every write appends rows to its database's `log`, where nothing is unique, so a write that is applied
twice shows. A row's `mark` is the mark before it plus a number that the server draws at random, so
(seq, mark) names one execution of one history, and no other.
"""

import asyncio
import itertools
import json
import random
from asyncio import sleep

import wire
from wire import statement

BUSY = [f"busy-{n}" for n in range(15)]
BULKY = [f"bulky-{n}" for n in range(4)]
# Written only through unharmed nodes. An owner that is cut off then has no commit pending, which
# would hold a stale read at the gate and hide it.
QUIET = [f"quiet-{n}" for n in range(20)]
SLEEPY = [f"sleepy-{n}" for n in range(12)]

SCHEMA = [
    "CREATE TABLE log (seq INTEGER PRIMARY KEY, mark, epoch, op, part)",
    "CREATE TABLE blobs (seq INTEGER PRIMARY KEY, body)",
    "CREATE TABLE names (name TEXT PRIMARY KEY)",
    "INSERT INTO log VALUES (1, 0, roost_epoch(), 'schema', 0)",
]
APPEND = """INSERT INTO log (mark, epoch, op, part) SELECT mark + 1 + abs(random() % 1000000000),
    roost_epoch(), ?, ? FROM log ORDER BY seq DESC LIMIT 1 RETURNING seq, mark, epoch"""
# A step is (role, statement). The role tells the checks how to read its result.
HEAD = "head", statement("SELECT seq, mark, roost_epoch() FROM log ORDER BY seq DESC LIMIT 1")
BLOB = """SELECT (SELECT max(seq) FROM log), (SELECT count(*) FROM blobs), seq, body FROM blobs
    WHERE seq = (SELECT seq FROM blobs ORDER BY random() LIMIT 1)"""
# Past the 20 s for which a node may hold a request.
PATIENT_S = 30
HASTY_S = [0.15, 1, 3, 3, 8]
ATTEMPTS = 40
UNANSWERED = (429, 503, 504, wire.NOT_SENT, wire.NO_REPLY)


def plain(sql, *args):
    return "plain", statement(sql, *args)


def append(op, part=0):
    return "append", statement(APPEND, op["id"], part)


class Request:
    """The same bytes every time that it is sent. `commits`: this is what decides its op."""

    def __init__(self, op, steps, form="pipeline", key=None, commits=False, baton=None, close=True):
        self.op, self.form, self.key, self.commits, self.close = op, form, key, commits, close
        self.roles = [role for role, _ in steps]
        self.path, self.body = wire.encode(form, [stmt for _, stmt in steps], baton, close)


class Clients:
    def __init__(self, fleet, faults, record, seed):
        self.fleet, self.faults, self.record, self.seed = fleet, faults, record, seed
        self.ids, self.tasks, self.running = itertools.count(), set(), True
        self.keyed, self.failures = [], []

    def begin(self, db, kind, parts=0, **more):
        return self.record.add("op", id=f"{kind}-{next(self.ids)}", db=db, kind=kind, parts=parts, **more)

    async def send(self, request, node, timeout=PATIENT_S, strict=False, route=False):
        """Returns the recorded call, and the reply's baton."""
        headers = {"idempotency-key": request.key} if request.key else {}
        headers |= {"roost-read": "strict"} if strict else {}
        headers |= {"roost-route": "yes"} if route else {}
        op, sent, baton = request.op, self.record.now(), None
        status, fields, body = await node.http.send(
            "POST", f"/db/{op['db']}/{request.path}", request.body, headers, timeout
        )
        call = self.record.add(
            "call", op=op["id"], node=node.name, sent=sent, done=self.record.now(), status=status,
            key=request.key, commits=request.commits, strict=strict, steps=[],
        )
        if status == 200:
            baton, results = wire.decode(request.form, len(request.roles), body)
            steps = [list(step) for step in zip(request.roles, results)]
            call.update(steps=steps, reply=wire.digest(body), baton_missing=not (baton or request.close))
            if route:
                call["route"] = fields.get("roost-route", "").split()
        elif body:
            call.update(json.loads(body), retry_after="retry-after" in fields)
        return call, baton

    async def insist(self, request, rng, timeouts=HASTY_S, attempts=ATTEMPTS):
        """Sends a keyed request, or a read, through one node after another until it is answered."""
        for _ in range(attempts):
            timeout = rng.choice(timeouts)
            call, baton = await self.send(request, rng.choice(self.fleet.nodes), timeout)
            if call["status"] not in UNANSWERED or not self.running:
                break
            await sleep(0.1)
        return call, baton

    def write(self, op, steps, form="pipeline", keyed=True):
        request = Request(op, steps, form, op["id"] if keyed else None, commits=True)
        if keyed and len(request.body) < 10_000:
            self.keyed.append(request)
        return request

    def append_one(self, db, kind, keyed):
        op = self.begin(db, kind, 1)
        return self.write(op, [append(op)], keyed=keyed)

    # The shapes of request. Each takes a database and a source of chance.

    async def keyless(self, db, rng):
        """As a stock client sends it: once. Some hang up while it is being run."""
        timeout = rng.choice([rng.uniform(0, 0.2), 3, 3, 8])
        await self.send(self.append_one(db, "keyless", False), rng.choice(self.fleet.nodes), timeout)

    async def pipeline(self, db, rng):
        op = self.begin(db, "pipeline", 3)
        steps = [HEAD, append(op, 0), append(op, 1), HEAD, append(op, 2)]
        await self.insist(self.write(op, steps), rng)

    async def cursor(self, db, rng):
        op = self.begin(db, "cursor", 2)
        steps = [plain("BEGIN"), append(op, 0), append(op, 1), plain("COMMIT")]
        await self.insist(self.write(op, steps, "cursor"), rng)

    async def twins(self, db, rng):
        """One key through three nodes at once."""
        request = self.append_one(db, "twins", True)
        await asyncio.gather(*(self.send(request, node, 5) for node in rng.sample(self.fleet.nodes, 3)))

    async def rival_bodies(self, db, rng):
        """One key on two requests at once. The refusal of either is news that the other committed."""
        one, other = self.begin(db, "rival", 1), self.begin(db, "rival", 1)
        one["rival"], other["rival"] = other["id"], one["id"]
        requests = [Request(op, [append(op)], key=one["id"], commits=True) for op in (one, other)]
        await asyncio.gather(*(self.send(request, rng.choice(self.fleet.nodes), 3) for request in requests))

    async def take_name(self, db, rng):
        """Rivals race for a name, so the loser's error comes from a commit that is moments old."""

        async def rival(name):
            op = self.begin(db, "name", 1, name=name)
            take = "name", statement("INSERT INTO names VALUES (?)", name)
            await self.insist(self.write(op, [plain("BEGIN"), append(op), take, plain("COMMIT")], "batch"), rng)

        name = f"name-{next(self.ids)}"
        await asyncio.gather(rival(name), rival(name))

    async def transaction(self, db, rng):
        """Each step goes through any node. Like a careless client, it carries on after an error."""
        ending = rng.choice(["COMMIT"] * 5 + ["ROLLBACK"])
        op, baton = self.begin(db, "transaction", 2), None
        script = [[plain("BEGIN IMMEDIATE"), HEAD], [append(op, 0)], [append(op, 1)], [plain(ending)]]
        for number, steps in enumerate(script):
            commits, key = number == 3 and ending == "COMMIT", f"{op['id']}-{number}"
            request = Request(op, steps, key=key, commits=commits, baton=baton, close=number == 3)
            _, baton = await self.insist(request, rng)
            if not baton:
                break
        if commits:
            self.keyed.append(request)

    async def keyless_transaction(self, db, rng):
        """As the Python client does it: no key, and a COMMIT that failed is tried again with its baton."""
        op = self.begin(db, "keyless transaction", 1)
        begin = Request(op, [plain("BEGIN IMMEDIATE"), append(op)], key=op["id"], close=False)
        _, baton = await self.insist(begin, rng)
        commit = Request(op, [plain("COMMIT")], commits=True, baton=baton)
        for timeout in (rng.choice([0.05, 3]), 3) if baton else ():
            call, _ = await self.send(commit, rng.choice(self.fleet.nodes), timeout)
            if call["status"] == 200:
                break
            await sleep(rng.uniform(0, 1))

    async def snapshot(self, db, rng):
        op = self.begin(db, "snapshot")
        _, baton = await self.insist(Request(op, [plain("BEGIN"), HEAD], key=op["id"], close=False), rng)
        await sleep(rng.uniform(0, 1))
        if baton:
            steps = [("same head", HEAD[1]), plain("ROLLBACK")]
            await self.insist(Request(op, steps, key=op["id"] + "-again", baton=baton), rng)

    async def read(self, db, rng, node=None, timeout=3):
        request = Request(self.begin(db, "read"), [HEAD], rng.choice(["pipeline", "cursor"]))
        await self.send(request, node or rng.choice(self.fleet.nodes), timeout, strict=rng.random() < 0.3)

    async def repeat(self, _, rng):
        """Any keyed write of the run so far, or else its key with another body."""
        first = rng.choice(self.keyed)
        answered = self.record.was_acknowledged(first.op["id"])
        if answered and rng.random() < 0.3:
            op = self.begin(first.op["db"], "misuse", 1)
            first = Request(op, [append(op)], key=first.key, commits=True)
        await self.send(first, rng.choice(self.fleet.nodes), 3)

    async def describe(self, db, rng):
        sent = self.record.now()
        status, _, body = await rng.choice(self.fleet.nodes).http.send("GET", f"/db/{db}", timeout=2)
        if status == 200:
            return self.record.add("description", sent=sent, done=self.record.now(), **json.loads(body))

    async def owner(self, db):
        """None if it has none, or nobody says."""
        description = await self.describe(db, self.rng(db, "owner")) or {}
        return next((node for node in self.fleet.nodes if node.name == description.get("owner")), None)

    async def grow(self, db, rng):
        body = rng.randbytes(rng.choice([3_000, 40_000, 150_000, 400_000, 1_100_000]))
        op = self.begin(db, "grow", 1, digest=wire.digest(body))
        store = plain("INSERT INTO blobs VALUES (last_insert_rowid(), ?)", body)
        await self.insist(self.write(op, [plain("BEGIN"), append(op), store, plain("COMMIT")], "batch"), rng)

    async def shrink(self, db, rng):
        op = self.begin(db, "shrink", 1)
        steps = [plain("BEGIN"), append(op), plain("DELETE FROM blobs"), plain("COMMIT")]
        await self.insist(self.write(op, steps + [plain("VACUUM")] * rng.choice([0, 1, 1]), "batch"), rng)

    async def read_blob(self, db, rng):
        await self.insist(Request(self.begin(db, "read"), [HEAD, ("blob", statement(BLOB))]), rng)

    # The clients, each of which runs until the load stops.

    async def mix(self, rng, db, shapes, pause_s):
        while self.running:
            await rng.choices(list(shapes), shapes.values())[0](db, rng)
            await sleep(rng.uniform(0, 2 * pause_s))

    async def probe(self, rng, db):
        """Keeps asking through unharmed nodes, so that any gap in the answers is the fleet's doing."""
        while self.running:
            unharmed = [node for node in self.fleet.nodes if node not in self.faults.struck]
            self.start(self.send(self.append_one(db, "probe", False), rng.choice(unharmed or self.fleet.nodes)))
            self.start(self.describe(db, rng))
            await sleep(rng.uniform(0.5, 1))

    async def haunt(self, rng):
        """Keeps asking the nodes that are frozen or cut off, and waits for what they say when they are back."""
        while self.running:
            if self.faults.struck:
                node = rng.choice(self.faults.struck)
                self.start(self.read(rng.choice(BUSY + QUIET), rng, node, PATIENT_S))
                if rng.random() < 0.3:
                    self.start(self.send(self.append_one(rng.choice(BUSY), "keyless", False), node))
            await sleep(0.02)

    async def keep_stream(self, rng, db):
        """One stream for the whole run, outside any transaction."""
        op, baton = self.begin(db, "stream"), None
        while self.running:
            steps = [("foreign keys", statement("PRAGMA foreign_keys")), HEAD]
            steps = steps if baton else [plain("PRAGMA foreign_keys = OFF")]
            baton = (await self.insist(Request(op, steps, baton=baton, close=False), rng))[1] or baton
            await sleep(rng.uniform(0, 4))

    async def nap(self, rng, db):
        """Some come back just as the database is being put to sleep, and others well after."""
        while self.running:
            for shape in (self.read_blob, self.grow, self.grow):
                await shape(db, rng)
            request = self.append_one(db, "nap", True)
            await self.insist(request, rng)
            self.keyed.remove(request)
            wake_at = self.record.now() + rng.choice([rng.uniform(60, 61), rng.uniform(63, 80)])
            while self.running and self.record.now() < wake_at:
                await sleep(0.05)
            await self.describe(db, rng)
            await self.insist(request, rng)

    def start(self, coroutine):
        def finished(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.failures.append(task.exception())

        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finished)

    def rng(self, *name):
        return random.Random(repr((self.seed, *name)))

    async def create(self, db, more_schema=()):
        request = Request(self.begin(db, "schema"), [plain(sql) for sql in [*SCHEMA, *more_schema]], key="schema")
        await self.insist(request, self.rng(db))
        await self.insist(self.append_one(db, "first", True), self.rng(db))

    def start_load(self):
        writes = {self.keyless: 4, self.pipeline: 2, self.cursor: 2, self.twins: 1, self.take_name: 2}
        transactions = {self.transaction: 1, self.keyless_transaction: 1, self.snapshot: 1}
        others = {self.rival_bodies: 1, self.repeat: 2, self.read: 6}
        # The keys of sleepy databases are repeated by their own client, so that nothing else wakes them.
        self.keyed = [request for request in self.keyed if request.op["db"] not in SLEEPY]
        for db in BUSY:
            for n in range(6):
                self.start(self.mix(self.rng(db, n), db, writes | transactions | others, 0.05))
            self.start(self.keep_stream(self.rng(db, "stream"), db))
        for db in BULKY:
            self.start(self.mix(self.rng(db), db, {self.grow: 18, self.shrink: 1}, 0.15))
            self.start(self.mix(self.rng(db, "reader"), db, {self.read_blob: 1}, 0.3))
        for db in BUSY + BULKY + QUIET:
            self.start(self.probe(self.rng(db, "probe"), db))
        for db in SLEEPY:
            self.start(self.nap(self.rng(db, "nap"), db))
        self.start(self.haunt(self.rng("haunt")))

    async def stop_load(self):
        self.running = False
        while self.tasks:
            await asyncio.wait(self.tasks)
        if self.failures:
            raise self.failures[0]

    async def read_back(self, db, **manner):
        """Repeats a few old keys, and then reads everything."""
        self.running, rng = True, self.rng(db, "end")
        keyed = [request for request in self.keyed if request.op["db"] == db]
        await asyncio.gather(*(self.insist(request, rng) for request in keyed[:: len(keyed) // 20 + 1]))
        steps = [("log", statement("SELECT * FROM log ORDER BY seq"))]
        steps += [("integrity", statement("PRAGMA integrity_check"))]
        steps += [("blob seqs", statement("SELECT seq FROM blobs ORDER BY seq"))]
        call, _ = await self.insist(Request(self.begin(db, "read back"), steps), rng, **manner)
        for (seq,) in dict(call["steps"]).get("blob seqs", []):
            one = statement(BLOB.split("WHERE")[0] + "WHERE seq = ?", seq)
            self.start(self.insist(Request(self.begin(db, "read"), [("blob", one)]), rng))
