"""Large commits on a narrow bucket as their owners are killed, and nodes on a copy of the bucket."""

import asyncio
from asyncio import gather, sleep
from urllib.parse import quote

import layout
from clients import Request, append, plain
from fleet import new_ports
from gray_clients import DATABASES
from gray_fleet import GrayNode
from gray_scenes import SETTINGS, add
from wire import Http

ROW_BYTES = 50_000
FILL = """WITH RECURSIVE rows(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM rows WHERE n < ?)
    INSERT OR REPLACE INTO ballast SELECT n, ?, randomblob(?) FROM rows"""
# An op's name is not JSON, so this fails if any row is not of the last rewrite.
UP_TO_DATE = """SELECT json(op) FROM ballast
    WHERE op != (SELECT op FROM log WHERE op LIKE 'rewrite%' ORDER BY seq DESC LIMIT 1)"""


async def rewrite(c, db, size, is_over):
    """Replaces all of a database in one commit, again and again."""
    rng = c.rng(db)
    await c.create(db, ["CREATE TABLE ballast (n INTEGER PRIMARY KEY, op, body)"])
    while not is_over.is_set():
        op = c.begin(db, "rewrite", 1)
        steps = [plain("BEGIN"), append(op), plain(FILL, size // ROW_BYTES, op["id"], ROW_BYTES), plain("COMMIT")]
        await c.send(c.write(op, steps, "batch"), c.unharmed(rng))
        await sleep(0.2)


def under_large_commits(count, size, bytes_per_s, kill):
    async def play(faults, *nodes):
        c, is_over, databases = faults.clients, asyncio.Event(), [f"large-{n}" for n in range(count)]
        writers = gather(*(rewrite(c, db, size, is_over) for db in databases))
        await sleep(12 + faults.rng.uniform(0, 3) + count * size / bytes_per_s)
        owner = await c.owner(databases[0]) or nodes[0]
        is_over.set()
        await (faults.kill_all(1) if kill == "fleet" else faults.kill(owner, 25, wipe=True))
        await writers
        for db in databases:
            # The time to move each of their bytes a few times is not held against the fleet.
            op = c.begin(db, "read", allowed_s=4 * count * size / bytes_per_s)
            await c.chore("be read in full", Request(op, [plain(UP_TO_DATE)]), c.rng(db))

    return play


BULK = [(8, 200_000, 5), (8, 200_000, 10), (8, 200_000, 20), (8, 50_000, 7), (2, 200_000, 7)]
BULK += [(4, 900_000, 5), (4, 4_000_000, 7), (1, 60_000_000, 7), (4, 48_000_000, 40)]
for count, size, mb_s in BULK:
    for kill in ("owner", "fleet"):
        add(
            f"bulk-{count}-of-{size // 1000}-kb-at-{mb_s}-mb-s-kill-{kill}",
            under_large_commits(count, size, mb_s * 1e6, kill),
            blobs=0, is_direct=True, node_flags=["--threads=2"],
            bucket_flags=[*SETTINGS["bucket_flags"], f"--total-mb-s={mb_s}"],
        )


async def copy_bucket(fleet, prefix):
    signed = {"authorization": "AWS4-HMAC-SHA256 Credential=copier/x"}
    http, found = Http(*fleet.bucket_http.address, signed), {}
    while page := layout.sizes_in((await http.send("GET", "/audit" + layout.next_page(found)))[2].decode()):
        found |= page
    kinds = (layout.FLEET, layout.RECORDS, layout.MARKERS, layout.LAYERS, layout.TERMS, layout.MEMBERS, layout.PACKS, layout.OVERFLOW, layout.LOG)
    keys = [key for kind in kinds for key in found if layout.selects(kind, key)]

    async def copy(key):
        status, _, body = await http.send("GET", f"/audit/{quote(key)}")
        if status == 200:
            assert (await http.send("PUT", f"/audit/{prefix}/{quote(key)}", body))[0] == 200

    await gather(*map(copy, keys))


def beside_a_copy(at_the_same_address):
    async def play(faults, a, *_):
        """A node on a copy is told to delete every database. It may have the address of one that died."""
        fleet = faults.fleet
        await copy_bucket(fleet, "copy")
        stranger = GrayNode(fleet, len(fleet.nodes))
        stranger.bucket, fleet.by_host[stranger.host] = "audit/copy", stranger
        with faults.noted("kill", *[a] * at_the_same_address):
            if at_the_same_address:
                await a.stop()
                stranger.host, stranger.proxy_port, stranger.peer_port = a.host, a.proxy_port, a.peer_port
                (stranger.port,) = new_ports(1)
                stranger.http = Http(a.host, stranger.port, stranger.http.headers)
            await stranger.start()
            try:
                for _ in range(6):
                    deletions = (stranger.http.send("DELETE", f"/db/{db}", timeout=4) for db in DATABASES)
                    await gather(sleep(4), *deletions)
            finally:
                await stranger.stop()
        if at_the_same_address:
            await a.start()

    return play


add("copy-beside-the-fleet", beside_a_copy(False))
add("copy-at-a-dead-nodes-address", beside_a_copy(True))
