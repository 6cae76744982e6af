"""Tiny frames, or streams that the node resets, leave memory in the HTTP/2 library that nobody is charged for.

The client reads all that it is sent, so only a leak could make the node grow. A frame that stayed queued would take 250 bytes, and a stream 300.

Breaks docs/guarantees.md, "A node keeps to --memory-mb".
"""
from http2 import *

FRAMES, STREAMS, MOST_MB = 500_000, 200_000, 40
fleet = Fleet()
fleet.start(0, "--memory-mb", 512)
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
client, before = Connection(fleet.ports[0]), fleet.peak_mb(0)
client.send(client.request(head("POST", "/db/a/v3/pipeline"), ends=False) + frame(DATA, 0, 1, b" ") * FRAMES)
# Each is answered before its body has ended, and so is reset.
nowhere, deadline = head("GET", "/nowhere", {"expect": "100-continue"}), time.time() + 50
for sent in range(500, STREAMS + 1, 500):
    client.send(b"".join(client.request(nowhere, ends=False) for _ in range(500)))
    while client.replies < sent:
        assert time.time() < deadline, f"only {client.replies} were answered"
        time.sleep(0.001)
grown = fleet.peak_mb(0) - before
verdict(grown <= MOST_MB, f"{FRAMES} frames of a byte and {STREAMS} resets made the node {grown} MiB larger")
