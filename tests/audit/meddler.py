"""A proxy between the nodes and the bucket, and the ways in which it can treat a request badly.

A *meddling* is an async function that takes an Exchange and does whatever it likes with it. None of
them forges a reply of the store's, or changes what the store is asked to keep.
"""

import asyncio
import contextlib
import re
import socket
import time
from asyncio import sleep
from dataclasses import dataclass
from typing import Callable
from urllib.parse import unquote

import layout

CHUNK = 16 << 10
PAGE = b"<html><head><title>Gateway</title></head><body>This request was not passed on.</body></html>"


class Exchange:
    """One request, of which only the head has been read so far."""

    def __init__(self, head, reader, writer, upstream):
        self.head, self.reader, self.writer, self.upstream = head, reader, writer, upstream
        method, target, _ = head.decode().split(" ", 2)
        path, _, query = unquote(target).partition("?")
        self.verb = {"POST": "DELETE", "HEAD": "GET"}.get(method, "LIST" if "list-type" in query else method)
        self.key = "".join(re.findall("prefix=([^&]*)", query)) or "".join(path.split("/", 2)[2:])
        self.caller, self.size = re.search(rb"Credential=([^/]*)", head)[1].decode(), length(head)
        self.has_body, self.body = method != "HEAD", None

    async def receive(self):
        if self.body is None:
            self.body = await self.reader.readexactly(self.size)

    async def ask(self):
        """Passes the request on, and returns the head and the body of the store's reply."""
        await self.receive()
        return await self.upstream.ask(self.head + self.body, self.has_body)

    async def send(self, data):
        self.writer.write(data)
        await self.writer.drain()

    async def until_abandoned(self):
        while await self.reader.read(1 << 16):
            pass
        raise ConnectionResetError


def length(head):
    return int((re.findall(rb"(?i)\ncontent-length: *(\d+)", head) or [0])[0])


class Upstream:
    """One for each of the nodes' connections."""

    def __init__(self, address):
        self.address, self.reader, self.writer, self.opened = address, None, None, time.monotonic()

    async def ask(self, request, has_body):
        if not self.writer or self.reader.at_eof():
            self.reader, self.writer = await asyncio.open_connection(*self.address, limit=1 << 20)
        self.writer.write(request)
        head = await self.reader.readuntil(b"\r\n\r\n")
        return head, await self.reader.readexactly(length(head) * has_body)

    def close(self):
        if self.writer:
            self.writer.close()


@dataclass(eq=False)
class Rule:
    """Which requests get a meddling. `keys` is the kind of their objects, and `size` the least that they send."""

    meddling: Callable
    callers: list
    verbs: str = "GET PUT LIST DELETE"
    keys: str = ""
    size: int = 0
    when: Callable = lambda: True
    hits: int = 0

    def matches(self, x):
        is_alike = x.verb in self.verbs and x.size >= self.size and layout.selects(self.keys, x.key)
        return x.caller in self.callers and is_alike and self.when()


class Meddler:
    def __init__(self, upstream):
        self.upstream, self.rules, self.tasks = upstream, [], set()

    async def start(self, host):
        """Returns its endpoint. The buffers are small, so that a sender feels a narrow route."""
        listener = socket.create_server((host, 0), backlog=1024)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        self.server = await asyncio.start_server(self.serve, sock=listener, backlog=1024)
        return "http://{}:{}".format(*listener.getsockname())

    async def serve(self, reader, writer):
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        upstream = Upstream(self.upstream)
        self.tasks.add(asyncio.current_task())
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            with contextlib.closing(writer), contextlib.closing(upstream):
                while True:
                    x = Exchange(await reader.readuntil(b"\r\n\r\n"), reader, writer, upstream)
                    if rule := next((rule for rule in self.rules if rule.matches(x)), None):
                        rule.hits += 1
                    await (rule.meddling if rule else pass_on)(x)
        self.tasks.remove(asyncio.current_task())


async def pass_on(x):
    await x.send(b"".join(await x.ask()))


def answer(status, body=PAGE, afterwards=False, headers=""):
    """The proxy's own reply, in place of the store's. `afterwards`: the store has been asked all the same."""
    body = b"" if status in (204, 304) else body
    head = f"HTTP/1.1 {status} Proxy\r\ncontent-type: text/html\r\ncontent-length: {len(body)}\r\n{headers}\r\n"

    async def meddling(x):
        await (x.ask() if afterwards else x.receive())
        await sleep(0.01)
        await x.send(head.encode() + body * x.has_body)

    return meddling


async def swallow(x):
    await x.until_abandoned()


async def swallow_reply(x):
    await x.ask()
    await x.until_abandoned()


async def swallow_success(x):
    """Refusals still get through."""
    head, body = await x.ask()
    await (x.until_abandoned() if head.startswith(b"HTTP/1.1 2") else x.send(head + body))


def forget_connections():
    """As a NAT gateway does that has failed over. New ones work."""
    began = time.monotonic()
    return lambda x: swallow(x) if x.upstream.opened < began else pass_on(x)


def lose_connections(rng, fraction):
    """As one bad path among several does, which each connection either takes or does not."""
    is_lost = {}
    return lambda x: swallow(x) if is_lost.setdefault(x.upstream, rng.random() < fraction) else pass_on(x)


async def reset(x):
    x.writer.transport.abort()
    raise ConnectionResetError


async def cut_reply(x):
    head, body = await x.ask()
    await x.send(head + body[: len(body) // 2])
    raise ConnectionResetError


async def cut_reply_of_no_length(x):
    """As HTTP/1.0 has it, where the end of the connection is the end of the body."""
    head, body = await x.ask()
    await x.send(re.sub(rb"(?i)content-length: *\d+", b"connection: close", head) + body[: len(body) // 2])
    raise ConnectionResetError


async def cut_reply_and_mend_its_length(x):
    """A proxy that buffers, and takes what it had when the store hung up for the whole."""
    head, body = await x.ask()
    body = body[: len(body) // 2]
    await x.send(re.sub(rb"(?i)content-length: *\d+", b"content-length: %d" % len(body), head) + body)


async def garble_reply(x):
    """A bad network card, on a route with no TLS."""
    head, body = await x.ask()
    middle = len(body) // 2
    await x.send(head + body[:middle] + bytes(byte ^ 1 for byte in body[middle : middle + 1]) + body[middle + 1 :])


def stall_reply(after_bytes):
    """Small replies get through, as they do where a route drops its largest packets."""

    async def meddling(x):
        head, body = await x.ask()
        await x.send(head + body[:after_bytes])
        if len(body) > after_bytes:
            await x.until_abandoned()

    return meddling


async def trickle_reply(x):
    """It never stops making progress."""
    head, body = await x.ask()
    await x.send(head)
    for offset in range(0, len(body), 8):
        await sleep(0.2)
        await x.send(body[offset : offset + 8])


async def ignore_range(x):
    """HTTP allows it, and caching proxies do it."""
    x.head = re.sub(rb"(?i)\r\nrange:[^\r]*", b"", x.head)
    await pass_on(x)


async def send_twice(x):
    """A proxy that retries by itself, so the node hears that it lost a race which it has won."""
    await x.ask()
    await pass_on(x)


def delay(seconds, ramp_s=0):
    began = time.monotonic()

    async def meddling(x):
        await x.receive()
        await sleep(seconds * min(1, (time.monotonic() - began) / ramp_s if ramp_s else 1))
        await pass_on(x)

    return meddling


class Link:
    """So many bytes a second, which those who use it share in turns."""

    def __init__(self, bytes_per_s):
        self.bytes_per_s, self.free_at = bytes_per_s, 0

    async def carry(self, size):
        now = time.monotonic()
        self.free_at = max(self.free_at, now - 0.02) + size / self.bytes_per_s
        await sleep(self.free_at - now)


def narrow(bytes_per_s):
    up, down, chunk = Link(bytes_per_s), Link(bytes_per_s), max(1400, min(CHUNK, int(bytes_per_s) // 100))

    async def meddling(x):
        parts = []
        for offset in range(0, x.size, chunk):
            parts.append(await x.reader.readexactly(min(chunk, x.size - offset)))
            await up.carry(len(parts[-1]))
        x.body = b"".join(parts)
        reply = b"".join(await x.ask())
        for offset in range(0, len(reply), chunk):
            await down.carry(min(chunk, len(reply) - offset))
            await x.send(reply[offset : offset + chunk])

    return meddling


def any_of(rng, *meddlings):
    return lambda x: rng.choice(meddlings)(x)


def by_turns(on_s, off_s):
    began = time.monotonic()
    return lambda: (time.monotonic() - began) % (on_s + off_s) < on_s
