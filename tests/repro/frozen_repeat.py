"""A repeat that is sent within a key's ten minutes, to a node that is then frozen for a minute, is applied a second time.

The repeat goes at 590 s and is read at 650, by when the key has expired. The pause is far shorter than a key's life, so a fix for
`frozen_socket.py` that heeds only such long ones leaves this. Breaks docs/api.md: "A repeat within ten minutes ... applies nothing".
This takes twelve minutes.
"""
import signal
from fleet import *

fleet = Fleet("--latency", "cloud", nodes=3)
names = [f"pay-{i}" for i in range(20)]
pay = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "INSERT INTO t VALUES ('paid')"}}, {"type": "close"}]})
request_for = lambda db: ("POST", f"/db/{db}/v3/pipeline", pay, {"Idempotency-Key": f"key-{db}"})
assert all(s == 200 for s, _ in each(lambda db: fleet.sql(1, db, "CREATE TABLE t(x)"), names))
began = time.time()
assert all(s == 200 for s, _ in each(lambda db: fleet.http(1, *request_for(db)), names))
# Keys expire in blocks of 8 KB, so these databases need some more writes.
each(lambda db: fleet.sql(1, db, "CREATE TABLE other(x)", "INSERT INTO other VALUES (hex(randomblob(5000))) RETURNING x"), names)


def keep_in_use(until_s):
    while (left := began + until_s - time.time()) > 0:
        each(lambda db: fleet.sql(1, db, "SELECT count(*) FROM t"), names)
        time.sleep(min(left, 2))


keep_in_use(588)
connections = {db: http.client.HTTPConnection("127.0.0.1", fleet.ports[0]) for db in names}
for connection in list(connections.values())[::2]:  # The others will wait in the listener's backlog.
    connection.request("GET", "/health")
    connection.getresponse().read()
fleet.nodes[0].send_signal(signal.SIGSTOP)
time.sleep(0.2)
for db, connection in connections.items():
    connection.request(*request_for(db))
assert time.time() - began < 600
keep_in_use(650)
fleet.nodes[0].send_signal(signal.SIGCONT)
time.sleep(25)

twice = sum(answer != (200, [[["1"]]]) for answer in each(lambda db: fleet.sql(0, db, "SELECT count(*) FROM t"), names))
verdict(not twice, f"{twice} of {len(names)} repeats were applied again")
