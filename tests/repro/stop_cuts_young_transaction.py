"""A stopping node cuts the transaction that a busy client has just begun, so behind a TCP balancer a rolling restart fails short transactions.

Trigger: workers with Python's `libsql` run short transactions one after another, through a TCP balancer, on databases of another node.
Their node leaves the balancer and gets SIGTERM. The balancer keeps open connections as they are, and loses nothing.
Promise: clients.md, "A node that is told to stop first gives it 4 s to end". The build before 728dea92 loses no transaction.
Cause: `Tie::until_free` (api/src/base/tie.rs) returns when it sees no tie. For a busy client that is while its next BEGIN is under way. That BEGIN
is answered and tied, the connection is closed at once, and `handle_close` drops the transaction. If the poll never meets such a moment, it
cuts whichever transaction is open after 4 s. The node should close the connection with the reply that ends a transaction.
Needs `pip install libsql==0.1.11`. `--control` stops no node.
"""
import contextlib, select
from fleet import *

PROGRAM = r"""
import json, libsql, sys, time
db, until, errors = libsql.connect(sys.argv[1]), time.time() + 10, []
while (began := time.time()) < until:
    try:
        db.execute("INSERT INTO t VALUES (1)"), db.execute("INSERT INTO t VALUES (2)"), db.commit()
    except ValueError as error:
        errors.append([str(error), round(time.time() - began, 3)])
        db = libsql.connect(sys.argv[1])
print(json.dumps(errors))
"""
fleet, upstream = Fleet(nodes=2), 1
names, listener = fleet.databases_on(0, 6), socket.create_server(("127.0.0.1", 0))


def relay(client):
    with client, socket.create_connection(("127.0.0.1", fleet.ports[upstream])) as node, contextlib.suppress(OSError):
        for end in client, node:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := (source := select.select([client, node], [], [])[0][0]).recv(1 << 16):
            (node if source is client else client).sendall(data)


def accept():
    while True:
        threading.Thread(target=relay, args=[listener.accept()[0]], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
workers = [subprocess.Popen([sys.executable, "-c", PROGRAM, f"http://127.0.0.1:{listener.getsockname()[1]}/db/{name}/"], stdout=subprocess.PIPE) for name in names]
time.sleep(2)
upstream = 0
if "--control" not in sys.argv:
    fleet.nodes[1].terminate()
errors = sum((json.loads(worker.communicate(timeout=60)[0]) for worker in workers), [])
lost = [age for error, age in errors if "TRANSACTION_LOST" in error]
verdict(not lost, f"{len(names)} workers got TRANSACTION_LOST {len(lost)} times, for transactions of {lost} s, and {len(errors) - len(lost)} other errors")
