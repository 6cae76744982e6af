"""A database that is larger than a node's caches together, and copies of databases that are being written."""

import asyncio
import json
from asyncio import sleep

import files
import wire
from clients import ATTEMPTS, BULKY, BUSY, PATIENT_S, SCHEMA, UNANSWERED, Request, append, plain
from migrations import MIGRATING
from wire import statement

LARGE = "large"
ROWS, ROW_BYTES, TAIL_BYTES = 640, 100_000, 8
ONE = "SELECT (SELECT max(seq) FROM log), n, body FROM ballast WHERE n = ?"
# A row's last bytes are found only by way of all its pages.
SCAN = "ballast", statement(f"SELECT (SELECT max(seq) FROM log), n, substr(body, -{TAIL_BYTES}) FROM ballast")
TRANSFER_S = 60
BUCKET_UNREACHABLE = 5
PATIENTLY = {"timeouts": [PATIENT_S], "attempts": 3}


def digests(body):
    return [wire.digest(body), wire.digest(body[-TAIL_BYTES:])]


def contents(db, file):
    queries = {"log": "SELECT * FROM log ORDER BY seq", "blobs": "SELECT seq, body FROM blobs"}
    queries |= {"ballast": "SELECT n, body FROM ballast"} if db == LARGE else {}
    found = files.read(file, queries)
    if log := found.pop("log", None):
        found.update(head=log[-1][:2], log=wire.digest(json.dumps(log).encode()))
    return found


class Large:
    def __init__(self, clients):
        self.clients = clients

    async def rewrite(self, db, rng):
        c, n, body = self.clients, rng.randrange(ROWS), rng.randbytes(ROW_BYTES)
        op = c.begin(db, "rewrite", 1, n=n, digests=digests(body))
        change = plain("UPDATE ballast SET body = ? WHERE n = ?", body, n)
        await c.insist(c.write(op, [plain("BEGIN"), append(op), change, plain("COMMIT")], "batch"), rng)

    async def read_row(self, db, rng):
        c = self.clients
        await c.insist(Request(c.begin(db, "read"), [("ballast", statement(ONE, rng.randrange(ROWS)))]), rng)

    async def scan(self, db, rng):
        await self.clients.insist(Request(self.clients.begin(db, "scan"), [SCAN]), rng, **PATIENTLY)

    async def export(self, db, rng, copy=None, **times):
        """It reads slowly, so that faults find it under way. A `copy` stands for `db` as it was at `times`."""
        c = self.clients
        node, sent = rng.choice(c.fleet.nodes), c.record.now()
        dawdle_s = rng.uniform(0, 4) if db == LARGE or db in BULKY else 0
        status, fields, file = await node.http.send("GET", f"/db/{copy or db}/file", b"", (), TRANSFER_S, dawdle_s)
        times = {"sent": sent, "done": c.record.now()} | times
        found = await asyncio.to_thread(contents, db, file) if status == 200 else {}
        was_short = status == wire.NO_REPLY and bool(fields)
        op = c.begin(db, "copy" if copy else "export")["id"]
        c.record.add("export", op=op, db=db, node=node.name, status=status, was_short=was_short, **times, **found)

    async def export_any_from_bucket(self, databases, rng):
        c, db = self.clients, rng.choice(databases)
        op, sent = c.begin(db, "export")["id"], c.record.now()
        path = c.fleet.data / op
        code, output = await c.fleet.read_bucket("export", db, path)
        times = {"sent": sent, "done": c.record.now()}
        found = await asyncio.to_thread(contents, db, path.read_bytes()) if code == 0 else {"output": output}
        path.unlink(missing_ok=True)
        status = {0: 200, BUCKET_UNREACHABLE: 503}.get(code, f"exit {code}")
        c.record.add("export", op=op, db=db, node=None, status=status, was_short=False, **times, **found)

    async def verify(self):
        status, output = await self.clients.fleet.read_bucket("verify", "--quick")
        self.clients.record.add("verification", status=status, output=output)

    async def fork(self, db, rng):
        c = self.clients
        copy, sent = f"copy-{next(c.ids)}", c.record.now()
        if await self.order(rng, "POST", f"/db/{db}/fork", json.dumps({"to": copy}).encode()) == 200:
            await self.export(db, rng, copy, sent=sent, done=c.record.now())
            await self.order(rng, "DELETE", f"/db/{copy}")

    async def order(self, rng, method, path, body=b""):
        c = self.clients
        key = {"idempotency-key": f"order-{next(c.ids)}"}
        for _ in range(ATTEMPTS):
            status, _, _ = await rng.choice(c.fleet.nodes).http.send(method, path, body, key, TRANSFER_S)
            if status not in UNANSWERED or not c.running:
                break
            await sleep(0.1)
        return status

    async def copy_any(self, databases, rng):
        await rng.choice([self.export, self.export, self.fork])(rng.choice(databases), rng)

    async def create(self):
        c, rng = self.clients, self.clients.rng(LARGE)
        bodies = [rng.randbytes(ROW_BYTES) for _ in range(ROWS)]
        c.begin(LARGE, "ballast", digests=list(map(digests, bodies)))
        tables = [[sql.replace("roost_epoch()", "0")] for sql in SCHEMA]
        tables += [["CREATE TABLE ballast (n INTEGER PRIMARY KEY, body)"]]
        file = files.make(tables + [["INSERT INTO ballast VALUES (?, ?)", *row] for row in enumerate(bodies)])
        status = await self.order(rng, "PUT", f"/db/{LARGE}/file", file)
        assert status == 200, f"the import of a large database ended with {status}"
        await c.insist(c.append_one(LARGE, "first", True), rng)

    def start_load(self):
        c = self.clients
        c.start(c.probe(c.rng(LARGE, "probe"), LARGE))
        c.start(c.mix(c.rng(LARGE, "rows"), LARGE, {self.rewrite: 1, self.read_row: 1}, 0.2))
        c.start(c.mix(c.rng(LARGE, "scans"), LARGE, {self.scan: 1}, 6))
        c.start(c.mix(c.rng("bucket"), BUSY + BULKY, {self.export_any_from_bucket: 1}, 0.5))
        for databases, pause_s in [(BUSY + MIGRATING, 0.3), (BULKY, 1), ([LARGE], 6)]:
            c.start(c.mix(c.rng(*databases, "copies"), databases, {self.copy_any: 1}, pause_s))

    async def read_back(self):
        c = self.clients
        last_scan = self.scan(LARGE, c.rng(LARGE, "last scan"))
        await asyncio.gather(c.read_back(LARGE, **PATIENTLY), last_scan, self.verify())
