"""Thousands of connections at once, for `--sieges`. Each kind gives its clients, and the fewest answers that are `due` to them. A siege is one line of the record."""
import asyncio, collections, contextlib, json, random, time

from load import COUNT, now, to_frame, to_hrana, upgrade

CROWD, EVERY_S, LASTS_S = [f"crowd{k}" for k in range(100)], 75, 24
TENANTS = ["idle", "heavy", *CROWD]


class Siege:
    def __init__(self, run, node):
        self.run, self.node, self.ends, self.statuses = run, node, min(now() + LASTS_S, run.ends), collections.Counter()

    @contextlib.asynccontextmanager
    async def connection(self):
        reader, writer = await asyncio.open_connection("127.0.0.1", self.run.ports[self.node])
        try:
            yield reader, writer
        finally:
            writer.transport.abort()

    async def hold(self, opening):
        async with self.connection() as (_, writer):
            writer.write(opening)
            await asyncio.sleep(LASTS_S)

    async def ask(self, who, db, statement, pause=0, timeout=LASTS_S):
        """Sends one read after another, each on a new connection, with a pause between its head and its body."""
        body = json.dumps({"requests": [to_hrana(*statement), {"type": "close"}]}).encode()
        head = f"POST /db/{db}/v3/pipeline HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.run.tokens[who]}\r\nContent-Length: {len(body)}\r\n\r\n"
        while True:
            status = 0
            with contextlib.suppress(OSError, EOFError):
                async with asyncio.timeout(timeout), self.connection() as (reader, writer):
                    writer.write(head.encode())
                    await asyncio.sleep(pause)
                    writer.write(body)
                    status = int((await reader.readexactly(12))[9:])
            self.statuses[status] += 1
            await asyncio.sleep(random.uniform(0.1, 0.3))

    async def play(self, name, clients, due):
        async def join(k, client):
            await asyncio.sleep(4 * k / len(clients))
            with contextlib.suppress(OSError):
                await asyncio.wait_for(client, self.ends - now())
        began = now()
        await asyncio.gather(*map(join, range(len(clients)), clients))
        self.run.note(kind="siege", siege=name, node=self.node, t0=began, t1=self.ends, statuses=self.statuses, given=self.statuses[200], due=due)


def strangers(s):
    """HTTP/2's preface, its settings, and a head that never ends. Only the calm tenant can show what harm they do."""
    return [s.hold(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\0\0\x01\x01\0\0\0\0\x01\x82") for _ in range(8000)], 0


def idle_sockets(s):
    """The last client reads once the sockets are open, and has time for about 80 reads."""
    hello = to_frame({"type": "hello", "jwt": s.run.tokens["idle"]})

    async def idle(db):
        async with s.connection() as (reader, writer):
            writer.write(upgrade(db))
            await reader.read(1)
            writer.write(hello)
            await asyncio.sleep(LASTS_S)
    return [*(idle(f"idle.{k % 10}") for k in range(6000)), s.ask("idle", "idle.0", ["SELECT 1"])], 20


def large_bodies(s):
    """More than fit in their tenant's memory."""
    return [s.ask("heavy", f"heavy.{k % 50}", ["SELECT length(?)", "x" * 200_000], pause=0.3) for k in range(2000)], 1500


def crowd(s):
    """Small tenants whose clients give each try 3 s, and together want more CPU than there is."""
    return [s.ask(who, f"{who}.0", [COUNT.format("WHERE i < 20000", "count(*)")], timeout=3) for who in CROWD * 15], 1500


SIEGES = [strangers, idle_sockets, large_bodies, crowd]


def besiege(run, k):
    """Lays one kind of siege again and again, through one node after another. The first time there is no fault anywhere."""
    nodes = list(run.ports)
    for turn in range(int((run.ends - run.began) / EVERY_S)):
        time.sleep(max(0, run.began + 5 + turn * EVERY_S - now()))
        siege = Siege(run, nodes[(k + turn) % len(nodes)])
        asyncio.run(siege.play(SIEGES[k].__name__, *SIEGES[k](siege)))
