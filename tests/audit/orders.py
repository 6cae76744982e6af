"""Pairs of databases that are deleted, written again, replaced by files and forked onto each other.

Each holds a list of items. An order is one such request, with all its attempts, and `saw` is the list
that it was shown, or None if it was shown no database.
"""

import asyncio
import json
from asyncio import sleep

import files
import wire
from clients import HASTY_S, PATIENT_S, UNANSWERED
from wire import statement

PAIRS = [(f"pair-{n}-a", f"pair-{n}-b") for n in range(5)]
TABLE = "CREATE TABLE IF NOT EXISTS items (id, pad)"
ADD = "INSERT INTO items VALUES (?, ?)"
LIST = statement("SELECT id, roost_epoch() FROM items ORDER BY rowid")
# Enough to outlast any fault, so that few orders are left in doubt.
ATTEMPTS = 200
LARGEST_REPEAT = 100_000


class Orders:
    def __init__(self, clients):
        self.clients, self.record, self.repeatable = clients, clients.record, []

    def begin(self, db, kind, **more):
        id = f"{kind}-{next(self.clients.ids)}"
        return self.record.add("order", id=id, db=db, kind=kind, attempts=[], **more)

    async def send(self, order, rng, request, timeouts=HASTY_S, key=None, attempts=ATTEMPTS):
        """With no key it is sent once, and waited for."""
        for _ in range(attempts if key else 1):
            node, sent = rng.choice(self.clients.fleet.nodes), self.record.now()
            timeout = rng.choice(timeouts) if key else PATIENT_S
            status, fields, body = await node.http.send(*request, {"idempotency-key": key}, timeout)
            order["attempts"].append({"node": node.name, "sent": sent, "done": self.record.now(), "status": status})
            if status not in UNANSWERED:
                break
            await sleep(0.2)
        order.update(status=status, code=json.loads(body)["code"] if body and status != 200 else None)
        return status, fields, body

    async def change(self, order, rng, request, timeouts=HASTY_S):
        key = order["id"] if rng.random() < 0.85 else None
        status, _, body = await self.send(order, rng, request, timeouts, key)
        order["reply"] = wire.digest(body)
        is_bound = status == 200 or (order["kind"], status) == ("delete", 404)
        if key and is_bound and len(request[2]) < LARGEST_REPEAT:
            self.repeatable.append((order, request))
        return status, body

    def sql(self, order, statements, baton=None, close=True):
        path, body = wire.encode("batch", statements, baton, close)
        return "POST", f"/db/{order['db']}/{path}", body

    def note_list(self, order, results):
        rows = results[-1]
        if errors := [result for result in results if isinstance(result, str)]:
            order["error"] = errors[0]
        else:
            order.update(saw=[id for id, _ in rows], epoch=rows[0][1])

    def add_item(self, order, rng):
        pad = rng.randbytes(rng.choice([10, 10, 5_000, 200_000]))
        order["pad"] = wire.digest(pad)
        return [statement("BEGIN IMMEDIATE"), statement(TABLE), statement(ADD, order["id"], pad), LIST]

    async def append(self, db, rng):
        order = self.begin(db, "append")
        status, body = await self.change(order, rng, self.sql(order, [*self.add_item(order, rng), statement("COMMIT")]))
        if status == 200:
            self.note_list(order, wire.decode("batch", 5, body)[1][:4])

    async def transact(self, db, rng):
        """It stays open long enough for others to replace its database."""
        order = self.begin(db, "transaction")
        begin = self.sql(order, self.add_item(order, rng), close=False)
        status, _, body = await self.send(order, rng, begin, key=order["id"])
        if status != 200:
            return order.update(kind="unbegun transaction")
        baton, results = wire.decode("batch", 4, body)
        self.note_list(order, results)
        await sleep(rng.uniform(0, 0.6))
        commit = self.sql(order, [statement("COMMIT")], baton)
        status, _, body = await self.send(order, rng, commit, key=order["id"] + "-commit")
        if status == 200 and isinstance(result := wire.decode("batch", 1, body)[1][0], str):
            order["error"] = result

    async def look(self, db, rng):
        order = self.begin(db, "look")
        status, _, body = await self.send(order, rng, self.sql(order, [LIST]), key=order["id"], attempts=1)
        if status == 200 and b"no such table" in body:
            order["saw"] = None
        elif status == 200:
            self.note_list(order, wire.decode("batch", 1, body)[1])

    async def describe(self, db, rng):
        order = self.begin(db, "describe")
        status, _, body = await self.send(order, rng, ("GET", f"/db/{db}", b""), key=order["id"], attempts=1)
        if status == 200:
            order.update({field: json.loads(body)[field] for field in ("epoch", "txid", "owner")})

    async def export(self, db, rng, attempts=1):
        order = self.begin(db, "export")
        request = "GET", f"/db/{db}/file", b""
        status, fields, file = await self.send(order, rng, request, [8], order["id"], attempts)
        if status == 200:
            order.update(files.read(file, {"items": "SELECT id, pad FROM items ORDER BY rowid"}))
            order.update(saw=[id for id, _ in order.get("items", [])], txid=int(fields["roost-txid"]))
        elif status == 404:
            order["saw"] = None

    async def delete(self, db, rng):
        await self.change(self.begin(db, "delete"), rng, ("DELETE", f"/db/{db}", b""))

    async def upload(self, db, rng):
        """One file in ten has lost its last page."""
        is_damaged, pad = rng.random() < 0.1, rng.randbytes(rng.choice([10, 5_000, 300_000, 2_000_000]))
        order = self.begin(db, "damaged import" if is_damaged else "import", pad=wire.digest(pad))
        page_bytes = rng.choice([512, 4096, 4096, 65536])
        file = files.make([[TABLE], [ADD, order["id"], pad]], page_bytes)
        await self.change(order, rng, ("PUT", f"/db/{db}/file", file[:-page_bytes] if is_damaged else file))

    async def fork(self, db, rng):
        """It never hangs up, because a copy that was abandoned may apply after another was refused."""
        if rng.random() < 0.7:
            await self.delete(db, rng)
        (source,) = next(set(pair) - {db} for pair in PAIRS if db in pair)
        request = "POST", f"/db/{source}/fork", json.dumps({"to": db}).encode()
        await self.change(self.begin(db, "fork", source=source), rng, request, [PATIENT_S])

    async def repeat(self, _, rng):
        """One of the latest, or any."""
        first, request = rng.choice(self.repeatable[rng.choice([0, -10]) :])
        order = self.begin(first["db"], "repeat", of=first["id"])
        order["reply"] = wire.digest((await self.send(order, rng, request, [3], first["id"], attempts=1))[2])

    async def any_order(self, pair, rng):
        changes = {self.append: 4, self.transact: 2, self.delete: 1, self.upload: 2, self.fork: 2, self.repeat: 2}
        shapes = changes | {self.look: 3, self.describe: 1, self.export: 2}
        await rng.choices(list(shapes), shapes.values())[0](rng.choice(pair), rng)

    async def tour(self, pair, rng):
        """One pair has a single client. Among rivals few forks succeed, and little can be said of any one order."""
        source, db = rng.sample(pair, 2)
        await self.append(source, rng)
        for shape in (self.append, self.delete, self.fork, self.look, self.upload, self.repeat, self.export):
            if self.clients.running:
                await shape(db, rng)

    async def create(self):
        await asyncio.gather(*(self.append(db, self.clients.rng(db)) for pair in PAIRS for db in pair))

    def start_load(self):
        c = self.clients
        c.start(c.mix(c.rng(PAIRS[0]), PAIRS[0], {self.tour: 1}, 0))
        for pair in PAIRS[1:]:
            for n in range(3):
                c.start(c.mix(c.rng(pair, n), pair, {self.any_order: 1}, 0.05))

    async def read_back(self):
        last = lambda db: self.export(db, self.clients.rng(db, "end"), ATTEMPTS)
        await asyncio.gather(*(last(db) for pair in PAIRS for db in pair))
