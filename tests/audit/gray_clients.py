"""A light load, so that only the fault can be the reason for a wait, which uses every kind of bucket request."""

import asyncio
from asyncio import sleep

import files
import wire
from clients import ATTEMPTS, BLOB, BUSY, HEAD, PATIENT_S, QUIET, SCHEMA, UNANSWERED, Clients, Request, append, plain
from wire import statement

BULKY = [f"bulky-{n}" for n in range(10)]
DATABASES = BUSY[:4] + BULKY + QUIET[:6]
# Imported before a restart and then left alone, so that no node has any of their pages.
COLD = [f"cold-{n}" for n in range(36)]
CHORE_TIMEOUT_S = 8
CHORE_LIMIT_S = 60


class GrayClients(Clients):
    """Small writes that succeed can hide a database that cannot be read, made or written in bulk.

    So beside the probes there are *chores*: requests of those kinds, sent again until they are answered.
    """

    def unharmed(self, rng):
        return rng.choice([node for node in self.fleet.nodes if node not in self.faults.struck] or self.fleet.nodes)

    async def chore(self, name, request, rng):
        request.op["chore"], limit = name, self.record.now() + CHORE_LIMIT_S
        timeout = PATIENT_S if "allowed_s" in request.op else CHORE_TIMEOUT_S
        while (call := (await self.send(request, self.unharmed(rng), timeout))[0])["status"] in UNANSWERED:
            if not self.running or self.record.now() > limit:
                break
            await sleep(0.2)
        return call

    async def store_blob(self, db, rng):
        body = rng.randbytes(rng.choice([3_000, 40_000, 200_000, 400_000, 1_100_000]))
        op = self.begin(db, "grow", 1, digest=wire.digest(body))
        store = plain("INSERT INTO blobs VALUES (last_insert_rowid(), ?)", body)
        steps = [plain("BEGIN"), append(op), store, plain("COMMIT")]
        await self.chore(f"write {len(body)} bytes", self.write(op, steps, "batch"), rng)

    async def fetch_blob(self, db, rng):
        await self.chore("read a blob", Request(self.begin(db, "read"), [HEAD, ("blob", statement(BLOB))]), rng)

    async def make_database(self, rng):
        db = f"new-{next(self.ids)}"
        request = Request(self.begin(db, "schema"), list(map(plain, SCHEMA)), key="schema")
        self.made[db] = request
        if (await self.chore("make a database", request, rng))["status"] == 200:
            await self.chore("write to a new database", self.append_one(db, "first", True), rng)

    async def keep_making(self, rng):
        while self.running:
            self.start(self.make_database(rng))
            await sleep(rng.uniform(0.5, 1))

    async def import_cold(self, db):
        tables = [[sql.replace("roost_epoch()", "0")] for sql in SCHEMA]
        file = files.make([*tables, ["CREATE TABLE ballast AS SELECT randomblob(300000) AS body"]])
        rng = self.rng(db)
        for _ in range(ATTEMPTS):
            status, _, reply = await self.unharmed(rng).http.send("PUT", f"/db/{db}/file", file)
            if status not in UNANSWERED:
                break
            await sleep(0.5)
        assert status == 200, (status, reply)

    async def keep_waking(self, rng):
        scan = plain("SELECT length(hex(body)) FROM ballast")
        for db in rng.sample(COLD, len(COLD)):
            if self.running and self.has_bulk:
                self.start(self.chore("be woken and read", Request(self.begin(db, "read"), [scan]), rng))
                await sleep(0.8)

    async def haunt(self, rng):
        while self.running:
            for node in self.faults.struck[:1]:
                self.start(self.read(rng.choice(DATABASES), rng, node, PATIENT_S))
                self.start(self.send(self.append_one(rng.choice(BUSY[:4]), "keyless", False), node))
            await sleep(0.2)

    async def prepare(self, blobs):
        """With no `blobs`, the load has small requests only."""
        self.made, self.has_bulk = {}, blobs > 0
        if self.has_bulk:
            await asyncio.gather(*map(self.import_cold, COLD))
            await self.faults.kill_all(0)
            await self.faults.heal()

        async def one(db):
            await self.create(db)
            for n in range(blobs if db in BULKY else 0):
                await self.store_blob(db, self.rng(db, n))

        await asyncio.gather(*map(one, DATABASES))

    def start_load(self):
        shapes = {self.keyless: 4, self.pipeline: 2, self.take_name: 1, self.transaction: 1}
        shapes |= {self.keyless_transaction: 1, self.rival_bodies: 1, self.repeat: 2, self.read: 6}
        shapes |= {self.twins: 1} if len(self.fleet.nodes) >= 3 else {}
        for db in BUSY[:4]:
            for n in range(2):
                self.start(self.mix(self.rng(db, n), db, shapes, 0.1))
        for db in BULKY * self.has_bulk:
            self.start(self.mix(self.rng(db), db, {self.store_blob: 1}, 2))
            self.start(self.mix(self.rng(db, "reader"), db, {self.fetch_blob: 1}, 2))
        for db in DATABASES:
            self.start(self.probe(self.rng(db, "probe"), db))
        self.start(self.keep_making(self.rng("new")))
        self.start(self.keep_waking(self.rng("cold")))
        self.start(self.haunt(self.rng("haunt")))

    async def settle(self):
        """Waits until every database has taken a write, so that the last kill cannot hide one that is still down."""
        writes = (self.append_one(db, "last", True) for db in DATABASES)
        await asyncio.gather(*(self.chore("take a write", write, self.rng(write.op["db"])) for write in writes))

    async def read_all_back(self):
        async def one(db):
            # Its key makes this harmless, and one whose making was never answered may have no tables.
            if db in self.made:
                await self.insist(self.made[db], self.rng(db))
            await self.read_back(db, timeouts=[PATIENT_S], attempts=8)

        self.running = True
        await asyncio.gather(*map(one, dict.fromkeys(op["db"] for op in self.record.entries["op"])))
        await asyncio.gather(*self.tasks)
