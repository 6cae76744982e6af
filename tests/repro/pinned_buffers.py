"""Small HTTP/2 frames, with filler between them, take a node far past --memory-mb, and so can end it.

The library keeps a frame as a slice of the buffer that it was read into. So one byte in its table of headers holds 16 KB, and a read-only token will do.
With the argument `body`, the bytes are those of imports that wait for a turn.

Breaks P6, and docs/guarantees.md, "A node keeps to --memory-mb".
"""
from http2 import *

LIMIT_MB = 512
fleet = Fleet()
writer, reader = tokens(fleet, ["--db", "a"], ["--db", "a", "--read-only"])
fleet.start(0, "--keys", fleet.dir / "roost.pub", "--memory-mb", LIMIT_MB)
assert fleet.sql(0, "a", "CREATE TABLE t(x)", headers=writer)[0] == 200

filler, clients = frame(99, 0, 0, bytes(16_000)), []
# Gains the case of imports; there is no figure to measure. Off because a run plays one case. Turn it on after changing how bodies are read. See
# journal/bugs/pinned_buffers.md.
if sys.argv[2:] == ["body"]:
    upload, first = head("PUT", "/db/a/file", writer), Connection(fleet.ports[0])
    first.send(b"".join(first.request(upload, ends=False) for _ in range(4)))  # These take the turns.
    time.sleep(0.5)
    for _ in range(5):
        clients.append(client := Connection(fleet.ports[0], reads=False))
        client.send(client.request(upload, ends=False))
        for _ in range(200):
            client.send((frame(DATA, 0, 1, b"x") + filler) * 100)
else:
    with_a_new_entry = b"\x82\x86\x04\x07/health\x41\x01x"
    for _ in range(950):
        clients.append(client := Connection(fleet.ports[0], reads=False))
        client.send(client.request(head("GET", "/db/a", reader)))
        client.send(b"".join(client.request(with_a_new_entry) + filler for _ in range(100)))
time.sleep(1)
memory_verdict(fleet, LIMIT_MB, f"{len(clients)} connections with filler between small frames")
