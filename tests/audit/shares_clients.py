"""Two tenants whose requests are recorded: a calm one, and a greedy one whose refusals must be true."""

import asyncio
import json
from asyncio import sleep

import files
import wire
from clients import HEAD, SCHEMA, Request, append, plain
from gray_clients import GrayClients
from greed import rows
from sockets import Sockets

CALM = [f"calm.{n}" for n in range(9)]
# The greedy tenant's attacks go to these databases too.
GREEDY = [f"greedy.{n}" for n in range(6)]
BALLAST = "CREATE TABLE ballast (body)"


class TenantHttp(wire.Http):
    """A request for the database `TENANT.x` bears that tenant's token."""

    def __init__(self, fleet, host, port):
        super().__init__(host, port, wire.bearer(fleet.admin))
        self.fleet = fleet

    async def send(self, method, path, body=b"", headers=(), *more, **options):
        if path.startswith("/db/") and "authorization" not in dict(headers):
            headers = wire.bearer(self.fleet.token_of(path[4:].split(".")[0])) | dict(headers)
        return await super().send(method, path, body, headers, *more, **options)


class ShareClients(GrayClients):
    async def prepare(self):
        self.made, self.sockets = {}, Sockets(self)
        await asyncio.gather(*(self.create(db, [BALLAST]) for db in CALM + GREEDY))

    def costly(self, rng):
        """A step that takes time or memory, so that a refusal or a hang-up can come in the midst of its request."""
        time = f"SELECT count(*) FROM ({rows(rng.choice([20_000, 300_000]), 'i')})"
        pages = f"REPLACE INTO ballast(rowid, body) VALUES (1, zeroblob({rng.choice([100_000, 3_000_000])}))"
        return plain(rng.choice([time, pages, f"SELECT randomblob({rng.choice([20_000, 200_000])})"]))

    async def costly_write(self, db, rng):
        op, keyed = self.begin(db, "costly", 2), rng.random() < 0.5
        steps = [plain("BEGIN"), append(op, 0), self.costly(rng), append(op, 1), plain("COMMIT")]
        request = self.write(op, steps, "batch", keyed)
        await self.insist(request, rng, *([[0.1, 0.5, 3, 8]] if keyed else [[0.1, 3, 25], 1]))

    async def costly_transaction(self, db, rng):
        """It sends a refused step again, as it is told to, and carries on if the transaction is lost."""
        op, baton = self.begin(db, "transaction", 3), None
        script = [[plain("BEGIN IMMEDIATE"), HEAD], *([append(op, part), self.costly(rng)] for part in range(2))]
        for number, steps in enumerate([*script, [append(op, 2), plain("COMMIT")]]):
            is_last = number == len(script)
            request = Request(op, steps, key=f"{op['id']}-{number}", commits=is_last, baton=baton, close=is_last)
            _, baton = await self.insist(request, rng, [0.3, 3, 8, 8])
            if not baton:
                break
            await sleep(rng.choice([0, 0, 0.7]))

    async def transfer(self, db, rng):
        """An export, an import or a fork of a small database."""
        name = f"calm.file-{next(self.ids)}"
        what, *request = rng.choice([
            ("export", "GET", f"/db/{db}/file"),
            ("import", "PUT", f"/db/{name}/file", files.make([[BALLAST]])),
            ("fork", "POST", f"/db/{db}/fork", json.dumps({"to": name}).encode()),
        ])  # fmt: skip
        sent = self.record.now()
        status, _, body = await self.unharmed(rng).http.send(*request)
        said = "" if status == 200 else body.decode()
        self.record.add("transfer", what=what, sent=sent, done=self.record.now(), status=status, message=said)

    async def keep_making(self, rng):
        while self.running:
            db = f"calm.new-{next(self.ids)}"
            request = self.made[db] = Request(self.begin(db, "schema"), list(map(plain, SCHEMA)), key="schema")
            self.start(self.chore("make a database", request, rng))
            await sleep(1)

    async def keep_transferring(self, rng):
        while self.running:
            self.start(self.transfer(rng.choice(CALM), rng))
            await sleep(1)

    def start_load(self):
        whole = {self.keyless: 4, self.cursor: 2, self.twins: 1, self.take_name: 1, self.repeat: 2, self.read: 4}
        for db in CALM:
            stepwise = {self.transaction: 2, self.snapshot: 1, self.sockets.transaction: 1, self.sockets.write: 1}
            self.start(self.mix(self.rng(db), db, whole | stepwise, 0.1))
            self.start(self.probe(self.rng(db, "probe"), db))
        for db in CALM[:2]:
            self.start(self.mix(self.rng(db, "blobs"), db, {self.store_blob: 1, self.fetch_blob: 1}, 1))
        for db in GREEDY:
            for n in range(4):
                costly = {self.costly_write: 6, self.costly_transaction: 2, self.keyless_transaction: 1}
                self.start(self.mix(self.rng(db, n), db, whole | costly, 0.1))
        self.start(self.keep_making(self.rng("new")))
        self.start(self.keep_transferring(self.rng("files")))

    async def repeat(self, db, rng):
        """A keyed write of the same database, so that the calm never wait for a repeat of the greedy."""
        await self.send(rng.choice([it for it in self.keyed if it.op["db"] == db]), rng.choice(self.fleet.nodes), 3)
