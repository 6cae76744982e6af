"""After a ROLLBACK is lost with its connection, the next write can reach the owner before the news of the close, and join the old transaction.

Trigger: npm's `libsql` behind a TCP balancer that takes two nodes in turn. It closes a connection at both ends, the node's first, as a ROLLBACK
passes. The program goes straight on with a plain write, on a new connection, which the balancer gives to the other node.
Promise: P1; clients.md, "The client's connection closes ...: It is lost".
Cause: the door tells the owner only afterwards (`Tie::handle_close`), and only its own requests wait for that (`begin_step`). The owner pings the
former door (`doors::check`), but does not ask it whether the connection has closed. The late notice bears a used baton, and is ignored.
Needs `npm install libsql@0.5`, in NODE_MODULES. `--control` closes the client's end 0.3 s after the node's.
"""
import contextlib, select
from fleet import *

PROGRAM = r"""
import Database from "libsql";
const told = [];
for (const url of process.argv.slice(1)) {
  const db = new Database(url), insert = (x) => db.prepare("INSERT INTO t VALUES (?)").run([x]);
  try { db.transaction(() => { insert("undone"); throw new Error(); })(); } catch {}
  try { insert("plain"); told.push(true); } catch { told.push(false); }
}
process.stdout.write(JSON.stringify(told), () => process.exit());
"""
fleet = Fleet(nodes=2)
names, listener = fleet.databases_on(0, 40), socket.create_server(("127.0.0.1", 0))
(fleet.dir / "node_modules").symlink_to(Path(os.environ["NODE_MODULES"]).resolve())


def relay(client, i):
    with client:
        with socket.create_connection(("127.0.0.1", fleet.ports[i])) as node, contextlib.suppress(OSError):
            for end in client, node:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := (source := select.select([client, node], [], [])[0][0]).recv(1 << 16):
                if source is client and b"ROLLBACK" in data:
                    break
                (node if source is client else client).sendall(data)
        if "--control" in sys.argv:
            time.sleep(0.3)


def accept():
    for i in itertools.cycle([1] if "same" in sys.argv else [1, 0]):
        threading.Thread(target=relay, args=[listener.accept()[0], i], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
urls = [f"http://127.0.0.1:{listener.getsockname()[1]}/db/{name}/" for name in names]
told = json.loads(subprocess.run(["node", "--input-type=module", "-e", PROGRAM, *urls], cwd=fleet.dir, check=True, stdout=subprocess.PIPE, timeout=100).stdout)
lost = sum(ok and fleet.sql(0, name, "SELECT x FROM t")[1] != [[["plain"]]] for name, ok in zip(names, told))
verdict(not lost, f"of {len(names)} plain writes {sum(told)} succeeded, and {lost} of those are not stored")
