"""Databases whose schema keeps changing, and transactions that may only read."""

import asyncio
from asyncio import sleep

from clients import HEAD, Request, append, plain
from wire import statement

MIGRATING = [f"migrating-{n}" for n in range(4)]
# The same text for every version, so that a statement which was prepared for an older one shows.
SHAPE = "shape", statement(
    """SELECT (SELECT max(seq) FROM log), (SELECT * FROM version), (SELECT * FROM shape),
    (SELECT name FROM pragma_table_info('shape')), (SELECT name FROM pragma_index_list('shape'))"""
)


def shape(version):
    return [
        f"CREATE VIEW version AS SELECT '{version}'",
        "CREATE TABLE shape (old)",
        "INSERT INTO shape VALUES (0)",
        f"""ALTER TABLE shape ADD "{version}" DEFAULT '{version}'""",
        "ALTER TABLE shape DROP old",
        f'CREATE INDEX "{version}" ON shape ("{version}")',
    ]


class Migrations:
    def __init__(self, clients):
        self.clients = clients

    async def migrate(self, db, rng):
        """One in five is rolled back, and leaves its schema's number to the next."""
        c, is_kept = self.clients, rng.random() < 0.8
        op = c.begin(db, "migration", 1)
        changes = map(plain, ["DROP VIEW version", "DROP TABLE shape", *shape(op["id"])])
        steps = [plain("BEGIN IMMEDIATE"), append(op), *changes, plain("COMMIT" if is_kept else "ROLLBACK")]
        await c.insist(c.write(op, steps, "batch") if is_kept else Request(op, steps, "batch", op["id"]), rng)

    async def look(self, db, rng):
        c = self.clients
        await c.send(Request(c.begin(db, "read"), [HEAD, SHAPE]), rng.choice(c.fleet.nodes), 3)

    async def read_only(self, db, rng):
        """It tries to write at once and again later, and then commits."""
        c = self.clients
        op = c.begin(db, "read-only", 1)
        begin = [plain("BEGIN TRANSACTION READONLY"), HEAD, append(op)]
        _, baton = await c.insist(Request(op, begin, key=op["id"], close=False), rng)
        await sleep(rng.uniform(0, 1))
        if baton:
            steps = [append(op), ("same head", HEAD[1]), plain("COMMIT")]
            await c.insist(Request(op, steps, key=op["id"] + "-again", baton=baton), rng)

    async def create(self):
        await asyncio.gather(*(self.clients.create(db, shape("schema")) for db in MIGRATING))

    def start_load(self):
        c = self.clients
        shapes = {self.migrate: 3, self.look: 5, self.read_only: 1, c.keyless: 2, c.transaction: 1}
        for db in MIGRATING:
            for n in range(3):
                c.start(c.mix(c.rng(db, n), db, shapes, 0.1))
            c.start(c.probe(c.rng(db, "probe"), db))

    async def read_back(self):
        c = self.clients
        await asyncio.gather(*map(c.read_back, MIGRATING))
        for db in MIGRATING:
            c.start(c.insist(Request(c.begin(db, "read"), [SHAPE]), c.rng(db, "shape")))
