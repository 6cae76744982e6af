"""Hrana over WebSocket. Each request is recorded as a call, with the status that HTTP gives its ending."""

import asyncio
import contextlib
import itertools
import json
import struct
from asyncio import sleep

import wire
from clients import BUSY, HEAD, PATIENT_S, QUIET, append, plain
from migrations import MIGRATING

TEXT, CLOSE, PING, PONG = 1, 8, 9, 10
STATUSES = {"RETRY": 503, "OVERLOADED": 429, "OUTCOME_UNKNOWN": 504, "STREAM_CLOSED": 400}
HANDSHAKE = """GET /db/{}/ HTTP/1.1\r
host: audit\r
upgrade: websocket\r
connection: upgrade\r
sec-websocket-version: 13\r
sec-websocket-protocol: hrana3\r
sec-websocket-key: dGhlIGF1ZGl0J3Mgb3duIQ==\r
\r
"""


class Socket:
    """An answer is a message; or NO_REPLY; or NOT_SENT if the node said farewell, and so did not execute it."""

    def __init__(self, node, db, token):
        self.node, self.ids, self.answers, self.writer = node, itertools.count(), {}, None
        self.unsent, self.ending, self.refusal = [], None, None
        self.send_frame(TEXT, json.dumps({"type": "hello", "jwt": token}).encode())
        self.task = asyncio.create_task(self.listen(db))

    def ask(self, **request):
        id = next(self.ids)
        answer = self.answers[id] = asyncio.get_running_loop().create_future()
        if self.ending:
            answer.set_result(wire.NOT_SENT)
        else:
            self.send_frame(TEXT, json.dumps({"type": "request", "request_id": id, "request": request}).encode())
        return answer

    def send_frame(self, opcode, payload):
        """With a mask of zeros."""
        size = len(payload)
        length = bytes([0x80 | size]) if size < 126 else struct.pack("!BH", 0x80 | 126, size)
        frame = bytes([0x80 | opcode]) + length + bytes(4) + payload
        (self.writer.write if self.writer else self.unsent.append)(frame)

    async def listen(self, db):
        ending, writer = wire.NOT_SENT, None
        with contextlib.suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            reader, writer = await asyncio.open_connection(*self.node.http.address)
            writer.write(HANDSHAKE.format(db).encode())
            if (await reader.readuntil(b"\r\n\r\n")).split()[1] == b"101":
                ending, self.writer = wire.NO_REPLY, writer
                writer.writelines(self.unsent)
                await self.take_frames(reader)
                ending = wire.NOT_SENT
        self.ending = ending
        for answer in self.answers.values():
            if not answer.done():
                answer.set_result(ending)
        if writer:
            writer.transport.abort()

    async def take_frames(self, reader):
        while True:
            first, size = await reader.readexactly(2)
            if size >= 126:
                size = int.from_bytes(await reader.readexactly(2 if size == 126 else 8))
            opcode, payload = first & 15, await reader.readexactly(size)
            if opcode == CLOSE:
                return
            if opcode == PING:
                self.send_frame(PONG, payload)
            elif (message := json.loads(payload))["type"] == "hello_error":
                self.refusal = message["error"]["code"]
            elif message["type"] != "hello_ok":
                self.answers.pop(message["request_id"]).set_result(message)

    async def stream(self, statements, pause_s=lambda: 0):
        """Yields the future answer to each statement as it is sent, without waiting for earlier ones."""
        stream = next(self.ids)
        self.ask(type="open_stream", stream_id=stream)
        for stmt in statements:
            yield self.ask(type="execute", stream_id=stream, stmt=stmt)
            if pause := pause_s():
                await sleep(pause)
        self.ask(type="close_stream", stream_id=stream)


async def ending_of(answer, timeout):
    """Returns (status, code, rows or an SQL error's code)."""
    await asyncio.wait([answer], timeout=timeout)
    message = answer.result() if answer.done() else wire.NO_REPLY
    if isinstance(message, str):
        return message, None, None
    if message["type"] == "response_ok":
        return 200, None, [wire.row(row) for row in message["response"]["result"]["rows"]]
    code = message["error"]["code"]
    return (STATUSES[code], code, None) if code in STATUSES else (200, None, code)


class Sockets:
    """One socket for each database and node, which many streams share, for as long as it lasts."""

    def __init__(self, clients):
        self.clients, self.open = clients, {}

    def socket(self, db, node):
        if (db, node) not in self.open or self.open[db, node].ending:
            self.open[db, node] = Socket(node, db, self.clients.fleet.admin)
        return self.open[db, node]

    async def play(self, op, node, steps, pause_s=lambda: 0):
        """The last step decides the op, if it writes."""
        now, calls = self.clients.record.now, []

        async def hear(number, sent, answer, before):
            turn_came = max(sent, (await before)["done"]) if before else sent
            status, code, result = await ending_of(answer, PATIENT_S)
            return self.clients.record.add(
                "call", op=op["id"], node=node.name, sent=sent, turn_came=turn_came, done=now(), status=status,
                code=code, retry_after=True, key=f"{op['id']}-{number}", strict=False, reply="",
                commits=op["parts"] > 0 and number == len(steps) - 1,
                steps=[[steps[number][0], result]] if status == 200 else [],
            )

        async for answer in self.socket(op["db"], node).stream([stmt for _, stmt in steps], pause_s):
            calls.append(asyncio.create_task(hear(len(calls), now(), answer, calls[-1] if calls else None)))
        await calls[-1]

    async def write(self, db, rng):
        op = self.clients.begin(db, "socket write", 1)
        await self.play(op, rng.choice(self.clients.fleet.nodes), [append(op)])

    async def read(self, db, rng, node=None):
        await self.play(self.clients.begin(db, "socket read"), node or rng.choice(self.clients.fleet.nodes), [HEAD])

    async def transaction(self, db, rng):
        """Were its stream to go on after a failure, what follows the BEGIN would commit in pieces."""
        op = self.clients.begin(db, "socket transaction", 2)
        steps = [plain("BEGIN IMMEDIATE"), HEAD, append(op, 0), append(op, 1), plain("COMMIT")]
        await self.play(op, rng.choice(self.clients.fleet.nodes), steps, lambda: rng.choice([0, 0.01, 0.1]))

    async def haunt(self, _, rng):
        if struck := self.clients.faults.struck:
            self.clients.start(self.read(rng.choice(QUIET), rng, rng.choice(struck)))

    def start_load(self):
        c = self.clients
        for db in BUSY[:4] + MIGRATING:
            for n in range(3):
                c.start(c.mix(c.rng(db, "socket", n), db, {self.write: 3, self.read: 3, self.transaction: 2}, 0.15))
        c.start(c.mix(c.rng("haunt sockets"), None, {self.haunt: 1}, 0.1))
