"""Writes on a WebSocket wait for a transaction, and take all the memory that their database may hold. The transaction's own COMMIT is then
refused, which on a socket rolls it back. There is no fault, and the node is otherwise idle.

Breaks D12: "the transaction that it waits for can still end". The control sends fewer writes.
"""
import json, socket, struct, sys, time
from fleet import Fleet, verdict

WRITERS = 4 if "--control" in sys.argv else 12
fleet = Fleet()
fleet.start(0, "--memory-mb", 512)
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
wire = socket.create_connection(("127.0.0.1", fleet.ports[0]), 60)
wire.sendall(b"GET /db/a/ HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
             b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
incoming, answers, ids = wire.makefile("rb"), {}, iter(range(1000))
while incoming.readline().strip():
    pass


def send(opcode, payload):
    size = bytes([0x80 | len(payload)]) if len(payload) < 126 else b"\xff" + struct.pack(">Q", len(payload))
    wire.sendall(bytes([0x80 | opcode]) + size + bytes(4) + payload)


def request(**body):
    send(1, json.dumps({"type": "request", "request_id": (number := next(ids)), "request": body}).encode())
    return number


def execute(stream, sql, *texts):
    return request(type="execute", stream_id=stream, stmt={"sql": sql, "args": [{"type": "text", "value": it} for it in texts]})


def answer(number):
    while number not in answers:
        opcode, size = incoming.read(2)
        payload = incoming.read(size if size < 126 else int.from_bytes(incoming.read(2 if size == 126 else 8), "big"))
        if opcode & 15 == 9:
            send(10, payload)
        else:
            message = json.loads(payload)
            answers[message.get("request_id")] = message.get("error", {}).get("code", "ok")
    return answers[number]


send(1, b'{"type": "hello"}')
for stream in range(WRITERS + 1):
    assert answer(request(type="open_stream", stream_id=stream)) == "ok"
assert [answer(execute(0, sql)) for sql in ("BEGIN IMMEDIATE", "INSERT INTO t VALUES ('mine')")] == ["ok", "ok"]
writes = [execute(1 + k, "INSERT INTO t VALUES (?)", "x" * 1_000_000) for k in range(WRITERS)]
began = time.monotonic()
commit = answer(execute(0, "COMMIT"))
verdict(commit == "ok", f"a COMMIT right behind {WRITERS} other streams' writes of 1 MB got {commit} after "
                        f"{time.monotonic() - began:.1f} s, and they got {sorted(set(map(answer, writes)))}")
