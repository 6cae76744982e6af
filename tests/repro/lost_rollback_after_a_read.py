"""If a transaction's last step has read over 1 KiB, a ROLLBACK that is lost with its connection leaves it open, and the next one commits it.

Trigger: Python's `libsql`, with no proxy that reads HTTP. The transaction writes and reads 1.2 KB to the end. Its connection is closed, at both
ends, as the ROLLBACK is sent. The program then runs another transaction.
Promise: P4; clients.md, "The client's connection closes ...: It is lost". The known remnant is a reply that the client has left in its midst.
Cause: `is_read_whole` (api/src/route/sql.rs) unties the connection after any cursor of over `ONE_PACKET_BYTES`, even if the client reads it all.
Needs `pip install libsql==0.1.11`. `--control` reads 12 bytes.
"""
import contextlib, select
from fleet import *

PROGRAM = r"""
import libsql, sys
db = libsql.connect(sys.argv[1])
for name in "undone", "kept", "kept too":
    try:
        db.execute("INSERT INTO t VALUES (?)", (name,))
        db.execute("SELECT hex(randomblob(?))", (int(sys.argv[2]),)).fetchall()
        db.rollback() if name == "undone" else db.commit()
    except ValueError:
        if name != "undone":
            db.rollback()
"""
fleet, listener, rollbacks = Fleet(nodes=1), socket.create_server(("127.0.0.1", 0)), itertools.count()
fleet.sql(0, "db", "CREATE TABLE t(x)")


def relay(client):
    with client:
        with socket.create_connection(("127.0.0.1", fleet.ports[0])) as node, contextlib.suppress(OSError):
            while data := (source := select.select([client, node], [], [])[0][0]).recv(1 << 16):
                if source is client and b"ROLLBACK" in data and not next(rollbacks):
                    break
                (node if source is client else client).sendall(data)
        time.sleep(0.5)  # The node learns of the close before the client does.


def accept():
    while True:
        threading.Thread(target=relay, args=[listener.accept()[0]], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
subprocess.run([sys.executable, "-c", PROGRAM, f"http://127.0.0.1:{listener.getsockname()[1]}/db/db/", "6" if "--control" in sys.argv else "600"], check=True, timeout=60)
stored = [x for [x] in fleet.sql(0, "db", "SELECT x FROM t")[1][0]]
verdict("undone" not in stored, f"{stored} are stored")
