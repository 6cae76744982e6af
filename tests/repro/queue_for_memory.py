"""Twenty thousand requests that wait for their tenants' shares of memory take all of a node's threads.

Each of them looks at the whole queue forty times a second, under one lock. The node then answers nobody for many seconds.

Breaks P6: "Nothing that one tenant sends can change another's answers, end a node, or get a tenant refused that is within its share".
"""
from http2 import *

HOLDING, WAITING, WAITING_STREAMS = 70, 30, 650
REQUEST_BYTES, STALLED_BYTES = 6 << 10, 102 << 10
fleet = Fleet()
admin, *tenants = tokens(fleet, ["--admin"], *([f"--prefix=t{n}."] for n in range(HOLDING + WAITING)))
fleet.start(0, "--keys", fleet.dir / "roost.pub", "--memory-mb", 2048)


def metric(name):
    lines = fleet.http(0, "GET", "/metrics", headers=admin)[1].decode().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(name))


def begin(n, count):
    connection, fields = Connection(fleet.ports[0]), head("POST", f"/db/t{n}.a/v3/pipeline", tenants[n])
    streams = list(itertools.islice(connection.ids, count))
    connection.send(b"".join(frame(HEADERS, END_HEADERS, it, fields) for it in streams))
    return connection, streams


def send_to_each(begun, size):
    for connection, streams in begun:
        connection.send(b"".join(frame(DATA, 0, it, bytes(size)) for it in streams))


def wait_for_health():
    time.sleep(0.5)
    began = time.time()
    fleet.http(0, "GET", "/health")
    return time.time() - began


for_requests = metric("roost_memory_capacity_bytes") * 19 // 32
stalled = (for_requests - WAITING * WAITING_STREAMS * REQUEST_BYTES) // HOLDING // STALLED_BYTES + 1
waiting = [begin(HOLDING + n, WAITING_STREAMS) for n in range(WAITING)]
holding = [begin(n, stalled) for n in range(HOLDING)]
for _ in range(2):
    time.sleep(1)
    send_to_each(holding, 16384)
time.sleep(1)
assert metric('roost_memory_bytes{use="requests"}') > 0.95 * for_requests, "the ledger is not full"
send_to_each(waiting, 2100)
longest = max(wait_for_health() for _ in range(10))
verdict(longest < 3, f"a request for /health waited up to {longest:.1f} s")
