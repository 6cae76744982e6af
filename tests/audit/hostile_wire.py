"""Bytes for a node's client port from someone who has no token: mangled HTTP/1.1, HTTP/2 and WebSocket."""

import asyncio
import base64
import contextlib
import json
import struct

from sockets import HANDSHAKE

PATIENCE_S = 0.2
EMPTY_THE_LEDGER = {"type": "execute", "stmt": {"sql": "DELETE FROM ledger"}}
BODY = json.dumps({"requests": [EMPTY_THE_LEDGER]}).encode()


def forged_token(rng):
    claims = rng.choice([b'{"admin":true,"access":"rw","exp":9999999999}', b"[" * 5000, b'{"exp":1e999}', b"\xff"])
    parts = [rng.choice([b'{"alg":"none"}', b'{"alg":"EdDSA"}']), claims, bytes(rng.choice([0, 64]))]
    return ".".join(base64.urlsafe_b64encode(part).decode().rstrip("=") for part in parts)


def http1(rng, db):
    request = rng.choice(
        [f"POST /db/{db}/v3/pipeline", f"DELETE /db/{db}", f"PUT /db/{db}/file", "DELETE /quarantine/all"]
    )
    framing = rng.choice([len(BODY), 2**63, 2**64, -1, f"{len(BODY)}\r\ntransfer-encoding: chunked"])
    extra = rng.choice(["", "expect: 100-continue\r\n", "idempotency-key: é\r\n", "origin: null\r\n", "a: b\r\n" * 500])
    head = f"{request} HTTP/1.1\r\nhost: audit\r\nauthorization: Bearer {forged_token(rng)}\r\n{extra}"
    return f"{head}content-length: {framing}\r\n\r\n".encode() + BODY


def http2(rng, db):
    def frame(kind, flags, stream, payload):
        return len(payload).to_bytes(3) + struct.pack("!BBI", kind, flags, stream) + payload

    fields = {
        ":method": rng.choice(["POST", "CONNECT"]),
        ":scheme": "http",
        ":path": f"/db/{db}/v3/pipeline",
        ":authority": "a",
    }
    block = b"".join(
        bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in fields.items()
    )
    frames = [frame(4, 0, 0, b""), frame(1, 4, 1, block), frame(0, 1, 1, BODY)]
    frames += [
        frame(rng.randrange(10), rng.randrange(256), rng.randrange(4), rng.randbytes(rng.randrange(12)))
    ] * rng.choice([0, 1, 200])
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + b"".join(frames)


def websocket(rng, db):
    def frame(first, payload, length=None):
        return struct.pack("!BBQ", first, 0xFF, length or len(payload)) + bytes(4) + payload

    def message(**fields):
        payload = json.dumps(fields).encode()
        return struct.pack("!BBH", 0x81, 0xFE, len(payload) + 126) + bytes(4) + payload + b" " * 126

    opening = rng.choice([
        b"", message(type="hello", jwt=forged_token(rng)), message(type="hello", jwt=None),
        frame(0x81, b"[" * 70_000), frame(0x81, b"", 2**63), frame(0x82, b"", 31 << 20), frame(0x89, bytes(200)),
        (b"\x01\x80" + bytes(4)) + (b"\x00\x80" + bytes(4)) * 5000,
    ])  # fmt: skip
    requests = [{"type": "open_stream"}, EMPTY_THE_LEDGER]
    requests = [message(type="request", request_id=n, request={"stream_id": 0, **r}) for n, r in enumerate(requests)]
    return HANDSHAKE.format(db).encode() + opening + b"".join(requests)


async def send_garbage(node, db, rng):
    """Returns the kind that was sent, and whether the reply says that anything was done."""
    make = rng.choice([http1, http2, websocket])
    data = bytearray(make(rng, db))
    for _ in range(rng.choice([0, 1, 5])):
        data[rng.randrange(min(len(data), 600))] = rng.randrange(256)
    reply = b""
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(*node.http.address)
        with contextlib.closing(writer):
            writer.write(data[: rng.choice([None, None, rng.randrange(len(data))])])
            async with asyncio.timeout(PATIENCE_S):
                while more := await reader.read(1 << 16):
                    reply += more
    return make.__name__, any(
        sign in reply for sign in (b'"results"', b'"lifted"', b'"name"', b"hello_ok", b"response_ok")
    )
