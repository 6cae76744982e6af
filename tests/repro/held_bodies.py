"""The requests that wait at the door with no tasks keep more than a node's memory, or get another tenant refused.

Breaks P6, and docs/guarantees.md, "A node keeps to --memory-mb".
"""
from http2 import *

LIMIT_MB, REQUESTS = 512, 50_000
SLOW = pipeline("WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 40000) SELECT count(*) FROM n")
fleet = Fleet()
fleet.start(0, "--memory-mb", LIMIT_MB)
for name in "hot", "calm":
    assert fleet.sql(0, name, "CREATE TABLE t(x)")[0] == 200
client, hot = Connection(fleet.ports[0]), head("POST", "/db/hot/v3/pipeline")
client.send(b"".join(client.request(hot, SLOW) for _ in range(1000)))
time.sleep(1.5)
for _ in range(REQUESTS // 500):
    client.send(b"".join(client.request(hot, SLOW.ljust(15_000)) for _ in range(500)))
if (status := fleet.sql(0, "calm", "INSERT INTO t VALUES (1)")[0]) != 200:
    verdict(False, f"a calm tenant got {status}")
memory_verdict(fleet, LIMIT_MB, f"{REQUESTS} bodies of 15 KB for an overloaded database")
