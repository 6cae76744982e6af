"""A lone BEGIN IMMEDIATE on a WebSocket has the writer's turn while it waits for the bucket. Other streams' writes wait for it, and fill the
socket. The node then pings before it answers the BEGIN, but has stopped reading, and never sees the pong. The socket stands still, and
the transaction is lost as idle. There is no fault: the bucket takes 0.6 s.

Breaks D12 and D108. In the control the BEGIN is not its stream's first statement, so there is no ping.
With --answered the client has answered a ping before, so the node waits much longer for its pong.
"""
import json, select, socket, struct, sys, time
from fleet import Fleet, verdict

WRITERS = 9
fleet = Fleet()
fleet.start(0, endpoint=fleet.proxy(lambda *_: time.sleep(0.6)))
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
if "--answered" in sys.argv:
    assert [answer(execute(1, sql)) for sql in ("BEGIN IMMEDIATE", "ROLLBACK")] == ["ok", "ok"]
if "--control" in sys.argv:
    assert answer(execute(0, "SELECT 1")) == "ok"
began, begin = time.monotonic(), execute(0, "BEGIN IMMEDIATE")
time.sleep(0.05)
# If the node has answered or pinged already, a real client would have dealt with that.
if select.select([wire], [], [], 0)[0]:
    answer(begin)
writes = [execute(1 + k, "INSERT INTO t VALUES (length(?))", "x" * 1_000_000) for k in range(WRITERS)]
transaction = [answer(begin), answer(execute(0, "COMMIT"))]
took, others = time.monotonic() - began, sorted(set(map(answer, writes)))
verdict(transaction + others == ["ok"] * 3 and took < 4, f"BEGIN and COMMIT got {transaction} after {took:.1f} s, and the writes {others}")
