"""Tenants that take all they can. They run in processes of their own, so as not to delay the clients that record."""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import random
import socket
import struct
import uuid
from collections import Counter
from types import SimpleNamespace

import wire
from fleet import die_with_parent
from greed import CREATE, rows
from sockets import HANDSHAKE, Socket

# With empty settings.
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
DATA, HEADERS, WINDOW_UPDATE = 0, 1, 8
END_STREAM, END_HEADERS = 1, 4
# Too short to be moved to a thread of low priority.
SHORT_QUERY = f"SELECT count(*) FROM ({rows(20_000, 'i')})"


def pipeline(*sql, baton=None, close=True):
    return wire.encode("pipeline", [wire.statement(text) for text in sql], baton, close)[1]


class Greedy:
    """One client of one database. Each of its ways to misbehave goes on until its process is ended."""

    def __init__(self, nodes, db, token, endings):
        self.nodes, self.db, self.token, self.endings = nodes, db, token, endings

    async def send(self, body, method="POST", path="v3/pipeline", key=None, timeout=30, db=None):
        headers = wire.bearer(self.token) | {"idempotency-key": key}
        target = f"/db/{db or self.db}/{path}"
        status, _, reply = await random.choice(self.nodes).send(method, target, body, headers, timeout)
        self.endings[str(status)] += 1
        if status == wire.NOT_SENT:
            await asyncio.sleep(0.1)
        return reply if status == 200 else None

    async def repeat(self, body, keyed=False, **options):
        while True:
            await self.send(body, key=keyed and uuid.uuid4(), **options)

    def socket(self):
        return Socket(SimpleNamespace(http=random.choice(self.nodes)), self.db, self.token)

    async def stall(self, method, path, length, body=b""):
        head = f"{method} /db/{self.db}/{path} HTTP/1.1\r\nhost: audit\r\ncontent-length: {length}\r\n"
        await self.stall_after(f"{head}authorization: Bearer {self.token}\r\n\r\n".encode() + body)

    async def stall_after(self, request):
        """Sends this much through every node, and then neither sends nor reads."""
        writers = []
        for node in self.nodes:
            plain = socket.socket()
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            plain.setblocking(False)
            with contextlib.suppress(OSError):
                await asyncio.get_running_loop().sock_connect(plain, node.address)
                writers.append((await asyncio.open_connection(sock=plain))[1])
                writers[-1].write(request)
                await writers[-1].drain()
        await asyncio.Future()

    async def short_queries(self):
        await self.repeat(pipeline(SHORT_QUERY))

    async def hasty_writes(self):
        """It hangs up on each, which runs on because it has a key."""
        await self.repeat(pipeline(CREATE, f"INSERT INTO t {rows(20_000, 'sum(i)')}"), keyed=True, timeout=0.3)

    async def endless_queries(self):
        await self.repeat(pipeline(f"SELECT count(*) FROM ({rows(-1, 'i')})"))

    async def streams(self):
        """With a baton, which takes a request round the window of its door."""
        baton = None
        while True:
            reply = await self.send(pipeline(SHORT_QUERY if baton else "BEGIN", baton=baton, close=False))
            baton = reply and json.loads(reply)["baton"]

    async def sockets(self):
        query = wire.statement(SHORT_QUERY)
        while True:
            ws = self.socket()
            while not ws.ending:
                answers = [answer for _ in range(100) async for answer in ws.stream([query])]
                for answer in await asyncio.gather(*answers):
                    self.endings[answer if isinstance(answer, str) else answer["type"]] += 1
            await asyncio.sleep(0.1)

    async def waiting_writers(self):
        """One holds the writer's turn, and as many as may run wait for it."""
        await self.send(pipeline(CREATE))
        while True:
            ws = self.socket()
            for stream in range(65):
                ws.ask(type="open_stream", stream_id=stream)
                ws.ask(type="execute", stream_id=stream, stmt=wire.statement("BEGIN IMMEDIATE"))
            await asyncio.sleep(15)
            ws.task.cancel()

    async def large_values(self):
        """Functions that run long between two chances to pause."""
        await self.repeat(pipeline("SELECT length(replace(hex(zeroblob(1000000)), '0', 'ab'))"))

    async def long_bodies(self):
        """Each takes long to parse."""
        await self.repeat(json.dumps({"requests": [{"type": "get_autocommit"}] * 18_000}).encode())

    async def long_replies(self):
        await self.repeat(pipeline(rows(40, "zeroblob(50000)")))

    async def blobs(self):
        await self.repeat(pipeline(CREATE, "REPLACE INTO t(rowid, x) VALUES (abs(random()) % 4, randomblob(2000000))"))

    async def kept_replies(self):
        await self.repeat(pipeline(CREATE, "INSERT INTO t VALUES (1) RETURNING randomblob(1000000)"), keyed=True)

    async def open_transactions(self):
        await self.repeat(pipeline("BEGIN", CREATE, f"INSERT INTO t {rows(8, 'zeroblob(500000)')}", close=False))

    async def open_readers(self):
        await self.repeat(pipeline("BEGIN", "SELECT * FROM sqlite_schema", close=False))

    async def creations(self):
        for n in itertools.count():
            await self.send(pipeline(CREATE, "INSERT INTO t VALUES (1)"), db=f"{self.db}-{n}")

    async def stalled_bodies(self):
        size = random.choice([16, 64, 256, 1024]) << 10
        await asyncio.sleep(2 - size / 2**19)
        await self.stall("POST", "v3/pipeline", size + 1, bytes(size))

    async def stalled_heads(self):
        await asyncio.sleep(random.uniform(0, 10))
        await self.stall_after(b"POST / HTTP/1.1\r\npadding: " + b"x" * 60_000)

    async def used_connections(self):
        """Each has carried one long body, which made its buffer grow, and then lies idle."""
        body = pipeline("SELECT 1") + b" " * 200_000
        await asyncio.sleep(random.uniform(0, 20))
        await self.stall("POST", "v3/pipeline", len(body), body)

    async def stalled_behind_long_heads(self):
        await asyncio.sleep(random.uniform(0, 20))
        await self.stall("POST", "v3/pipeline?" + "x" * 60_000, 100)

    def http2(self, count, body=None, padding=0):
        """The frames of so many requests."""
        fields = {":method": "POST", ":scheme": "http", ":authority": "audit", ":path": f"/db/{self.db}/v3/pipeline"}
        fields |= {"authorization": f"Bearer {self.token}", "padding": "x" * padding}
        length = lambda n: bytes([n]) if n < 127 else bytes([127, (n - 127) % 128 + 128, (n - 127) // 128])
        text = lambda it: length(len(it)) + it.encode()
        # The first block puts the fields in the node's table, and the others only name them.
        first = b"".join(b"\x40" + text(name) + text(value) for name, value in fields.items())
        again = bytes(0x80 | 61 + len(fields) - n for n in range(len(fields)))
        frame = lambda kind, flags, id, data: len(data).to_bytes(3) + struct.pack("!BBI", kind, flags, id) + data
        frames = [frame(WINDOW_UPDATE, 0, 0, (1 << 30).to_bytes(4))]
        for id in range(1, 2 * count, 2):
            frames.append(frame(HEADERS, END_HEADERS, id, first if id == 1 else again))
            frames += [frame(DATA, END_STREAM, id, body)] if body else []
        return b"".join(frames)

    async def stalled_streams(self):
        """HTTP/2 requests whose bodies never begin."""
        await self.stall_after(PREFACE + self.http2(45_000, padding=3000))

    async def bursts(self):
        """Thousands of small requests at once, on a connection that it closes after two seconds."""
        burst = self.http2(5000, pipeline("SELECT 1"))
        while True:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(2):
                    reader, writer = await asyncio.open_connection(*random.choice(self.nodes).address)
                    with contextlib.closing(writer):
                        writer.write(PREFACE)
                        # By then the node has opened its window.
                        await reader.read(1 << 10)
                        await asyncio.sleep(0.1)
                        writer.write(burst)
                        self.endings["sent"] += 5000
                        while replies := await reader.read(1 << 20):
                            self.endings["200"] += replies.count(b'"results"')
            await asyncio.sleep(0.1)

    async def stalled_frames(self):
        """WebSocket messages that lack their end."""
        frame = lambda length, data: struct.pack("!BBQ", 0x81, 0xFF, length) + bytes(4) + data
        hello = json.dumps({"type": "hello", "jwt": self.token}).encode()
        opening = HANDSHAKE.format(self.db).encode() + struct.pack("!BBH", 0x81, 0xFE, len(hello)) + bytes(4) + hello
        await asyncio.sleep(random.uniform(0, 5))
        await self.stall_after(opening + frame(30 << 20, b" " * (3 << 20)))

    async def stalled_imports(self):
        await self.stall("PUT", "file", 1 << 20, b"SQLite format 3\0")

    async def stalled_exports(self):
        await self.send(pipeline(f"CREATE TABLE IF NOT EXISTS big AS {rows(250, 'zeroblob(100000)')}"))
        await self.stall("GET", "file", 0)

    async def forks(self):
        await self.send(pipeline(f"CREATE TABLE IF NOT EXISTS big AS {rows(120, 'randomblob(100000)')}"))
        while True:
            await self.send(json.dumps({"to": f"{self.db}-{uuid.uuid4()}"}).encode(), path="fork")


def misbehave(way, addresses, clients, stop, results):
    async def run():
        nodes, endings = [wire.Http(*address) for address in addresses], Counter()
        for node in nodes:
            node.IDLE_KEPT = len(clients)
        tasks = [asyncio.create_task(getattr(Greedy(nodes, *client, endings), way)()) for client in clients]
        await asyncio.to_thread(stop.wait)
        failures = [repr(task.exception()) for task in tasks if task.done()]
        results.put((dict(endings), failures))

    die_with_parent()
    asyncio.run(run())


class Attack:
    """`clients` are pairs of a database and a token."""

    def __init__(self, way, nodes, clients):
        context = multiprocessing.get_context("spawn")
        self.way, self.stop, self.results = way, context.Event(), context.SimpleQueue()
        arguments = way, [node.http.address for node in nodes], clients, self.stop, self.results
        self.process = context.Process(target=misbehave, args=arguments, daemon=True)
        self.process.start()

    async def end(self):
        """Returns how its requests ended."""
        self.stop.set()
        endings, failures = await asyncio.to_thread(self.results.get)
        self.process.kill()
        await asyncio.to_thread(self.process.join)
        assert not failures, failures[0]
        return endings
