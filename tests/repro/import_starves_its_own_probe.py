"""An idle node of 512 MiB is sent a file under a key, whose check holds 60 MB and takes long. After 110 s it answers that the owner,
itself, "has not answered for too long". The check must still be going on after 150 s. `--control` sends no key."""
import sqlite3
from fleet import *

fleet = Fleet()
fleet.start(0, "--memory-mb", 512)
# The slow expression is always 0, so the index is built from a quick one.
large = "".join(f"length(zeroblob(x + {15_000_000 + i}) || 'a') * 0, " for i in range(2))
slow = "instr(printf('%.*c', x + 400000, 'a'), printf('%.*c', x + 200000, 'a') || 'b')"
file = sqlite3.connect(fleet.dir / "slow.db")
file.executescript(f"CREATE TABLE t(x); CREATE INDEX i ON t(x * 0); INSERT INTO t SELECT 0 FROM ({rows(20_000, 1)}); PRAGMA writable_schema = ON")
file.execute("UPDATE sqlite_schema SET sql = ? WHERE name = 'i'", [f"CREATE INDEX i ON t(max({large}{slow}))"])
file.commit()
key = {} if "--control" in sys.argv else {"Idempotency-Key": "k"}
client = http.client.HTTPConnection("127.0.0.1", fleet.ports[0], timeout=150)
client.request("PUT", "/db/copy/file", (fleet.dir / "slow.db").read_bytes(), key)
try:
    reply = client.getresponse()
except TimeoutError:
    verdict(True, "the check goes on")
assert reply.status in (200, 504), reply.read()
verdict(reply.status == 200, f"the import got {reply.status} {reply.read()}")
