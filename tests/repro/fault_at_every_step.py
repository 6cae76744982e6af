"""A stock client's program meets one fault at each step of a transaction in turn, and the stored rows are held against what it was told.

The program runs three transactions on one connection, each followed by a write of its own, and carries on after errors. The faults are a
bad token, a suspension, a rate quota, a lost request and a lost reply, each for one request and for two in a row (the second is then
often the ROLLBACK), and the death of the node that the client reaches through a proxy.
Promise: P1 and P4. What succeeded is stored, and what failed is not, unless its reply was lost: then all of it is, or none. The last
transaction and the last write succeed.
The argument names the client. With `proxied`, a proxy loses the requests and replies, and no node can see that. With `advised` it does too,
and the program replaces its connection after an error, as clients.md says.
"""
import contextlib, select
from fleet import *

PYTHON = r"""
import json, libsql, os, sys
url, token, client = sys.argv[1:4]
is_advised = "advised" in sys.argv
if client == "sqlalchemy":
    import sqlalchemy
    engine = sqlalchemy.create_engine("sqlite+libsql" + url.removeprefix("http"), connect_args={"auth_token": token})
    if is_advised:
        sqlalchemy.event.listen(engine, "handle_error", lambda context: setattr(context, "is_disconnect", True))
    def write(*names):
        with engine.begin() as it:
            for name in names:
                it.exec_driver_sql("INSERT INTO t VALUES (?)", (name,))
else:
    connect = lambda: libsql.connect(url, auth_token=token, isolation_level=None if client == "python_sql" else "DEFERRED")
    db = connect()
    def write(*names):
        insert = lambda: [db.execute("INSERT INTO t VALUES (?)", (name,)) for name in names]
        if client == "python":
            with db:
                return insert()
        if len(names) == 1:
            return insert()
        try:
            db.execute("begin immediate"), insert(), db.execute("commit")
        except ValueError:
            db.execute("rollback")
            raise
told = []
for names in json.loads(os.environ["WRITES"]):
    try:
        write(*names)
        told.append(None)
    except Exception as error:
        told.append(str(error))
        if is_advised and client != "sqlalchemy":
            db = connect()
print(json.dumps(told))
"""
JAVASCRIPT = r"""
const [url, authToken, client, mode] = process.argv.slice(1), INSERT = "INSERT INTO t VALUES (?)", told = [];
let write, recover;
if (client === "npm") {
  const { default: Database } = await import("libsql");
  let db = new Database(url, { authToken });
  if (mode === "advised") recover = () => { db = new Database(url, { authToken }); };
  const insert = (names) => names.forEach((name) => db.prepare(INSERT).run([name]));
  write = (names) => (names.length > 1 ? db.transaction(insert) : insert)(names);
} else {
  const db = (await import("@libsql/client/web")).createClient({ url: client === "socket" ? url.replace("http", "ws") : url, authToken });
  write = async (names) => {
    if (names.length === 1) return db.execute(INSERT, names);
    const transaction = await db.transaction("write");
    try {
      for (const name of names) await transaction.execute({ sql: INSERT, args: [name] });
      await transaction.commit();
    } finally { transaction.close(); }
  };
  if (client === "drizzle") {
    const orm = (await import("drizzle-orm/libsql/web")).drizzle(db), { sql } = await import("drizzle-orm");
    const insert = async (on, names) => { for (const name of names) await on.run(sql`INSERT INTO t VALUES (${name})`); };
    write = (names) => (names.length > 1 ? orm.transaction((on) => insert(on, names)) : insert(orm, names));
  }
}
for (const names of JSON.parse(process.env.WRITES)) {
  try { await write(names); told.push(null); } catch (error) { told.push(String(error)); recover?.(); }
}
process.stdout.write(JSON.stringify(told) + "\n", () => process.exit());
"""
CLIENT = (sys.argv[2:] or ["python"])[0]
IS_PROXIED = "proxied" in sys.argv or "advised" in sys.argv
IS_PYTHON = CLIENT in ("python", "python_sql", "sqlalchemy")
WRITES = [["first"], ["1a", "1b"], ["1"], ["2a", "2b"], ["2"], ["3a", "3b"], ["3"]]

fleet = Fleet()
command = lambda *words: subprocess.run([BIN / "roost", *words], cwd=fleet.dir, check=True, capture_output=True, text=True).stdout.strip()
command("token", "keygen")
for i in 0, 1:
    fleet.start(i, "--keys", fleet.dir / "roost.pub")
admin, numbers = {"Authorization": "Bearer " + command("token", "create", "--admin")}, itertools.count()
if not IS_PYTHON:
    (fleet.dir / "node_modules").symlink_to(Path(os.environ["NODE_MODULES"]).resolve())


def rule(method, path, body=None):
    while (status := fleet.http(0, method, path, body, admin)[0]) != 200:
        assert status in (429, 503, 504), (method, path, status)


class Case:
    """One run of the program, through a relay that keeps connections as they are, unless it plays a proxy."""

    def __init__(self, fault, step, span):
        self.fault, self.faulty, self.steps, self.has_struck = fault, range(step, step + span), itertools.count(), False
        # Held while a fault lasts, or a client that sends its close on the side would run on into it.
        self.calm = threading.Lock()
        for self.name in (f"db{k}" for k in numbers):
            assert fleet.sql(0, self.name, "CREATE TABLE t(x)", headers=admin) == (200, [[]])
            if fault != "door dies" or json.loads(fleet.http(0, "GET", f"/db/{self.name}", headers=admin)[1])["owner"] == "n0":
                break
        self.token = command("token", "create", "--db", self.name, "--tenant", self.name)

    def begin_step(self):
        """Whether it meets the fault."""
        self.calm.acquire()
        if next(self.steps) not in self.faulty:
            self.calm.release()
            return False
        self.has_struck = True
        if self.fault == "suspension":
            rule("PUT", f"/tenants/{self.name}/suspension")
        elif self.fault == "rate":
            rule("PUT", f"/tenants/{self.name}/quota", '{"requests_per_s": 1}')
            while fleet.http(1, "POST", f"/db/{self.name}/v3/pipeline", "", {"Authorization": f"Bearer {self.token}"})[0] != 429:
                pass
        elif self.fault == "door dies":
            at_the_door.wait()
        return True

    def end_fault(self):
        if self.fault in ("suspension", "rate"):
            rule("DELETE", f"/tenants/{self.name}/" + ("quota" if self.fault == "rate" else "suspension"))
        elif self.fault in ("lost request", "lost reply"):
            time.sleep(0.5)  # The node learns of the close first. The other order is an open bug: next_write_outruns_the_close.py.
        self.calm.release()

    def relay(self, client):
        """A step is all that the client sends until something comes back."""
        is_waiting = is_faulty = False
        with client, socket.create_connection(("127.0.0.1", fleet.ports[fleet.alive()[-1]])) as node:
            with contextlib.suppress(OSError):
                while data := (source := select.select([client, node], [], [])[0][0]).recv(1 << 16):
                    if source is node:
                        if is_faulty and self.fault == "lost reply":
                            break
                        if is_faulty:
                            self.end_fault()
                        is_waiting = is_faulty = False
                        client.sendall(data)
                        continue
                    if not is_waiting and (is_faulty := self.begin_step()):
                        if self.fault in ("lost request", "door dies"):
                            break
                        data = data.replace(b"Bearer e", b"Bearer x") if self.fault == "bad token" else data
                    if (self.fault == "door dies" or IS_PROXIED) and data.startswith(b"POST "):
                        data = data.replace(b"\r\n", b"\r\nX-Forwarded-For: 127.0.0.1\r\n", 1)
                    is_waiting = True
                    node.sendall(data)
            node.close()
            if is_faulty:
                self.end_fault()

    def accept(self, listener):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.relay, args=[listener.accept()[0]], daemon=True).start()

    def play(self, writes=WRITES):
        """What went wrong."""
        with socket.create_server(("127.0.0.1", 0)) as listener:
            threading.Thread(target=self.accept, args=[listener], daemon=True).start()
            program = [sys.executable, "-c", PYTHON] if IS_PYTHON else ["node", "--input-type=module", "-e", JAVASCRIPT]
            told = json.loads(subprocess.run(
                [*program, f"http://127.0.0.1:{listener.getsockname()[1]}/db/{self.name}/", self.token, CLIENT, *sys.argv[3:]], cwd=fleet.dir,
                env={"PATH": os.environ["PATH"], "WRITES": json.dumps(writes)}, check=True, stdout=subprocess.PIPE, timeout=200).stdout)
            listener.shutdown(socket.SHUT_RDWR)
        assert self.has_struck or not self.faulty
        stored = [x for [x] in fleet.sql(0, self.name, "SELECT x FROM t", headers=admin)[1][0]]
        wrong = ["the connection is of no more use"] * any(told[-2:])
        for names, error in zip(writes, told):
            counts = {stored.count(name) for name in names}
            # A socket's requests overlap, so any fault may take an earlier one's reply.
            may_be_either = self.fault == "lost reply" or CLIENT == "socket"
            if counts not in ([{1}] if not error else [{0}, {1}] if may_be_either else [{0}]):
                wrong.append(f"{names} {'failed' if error else 'succeeded'}")
        if wrong:
            print(text := f"{self.fault} at steps {list(self.faulty)}: {', '.join(wrong)}, and {stored} are stored", told, flush=True)
        return [text] if wrong else []


def count_steps(writes):
    assert not (case := Case(None, 0, 0)).play(writes)
    return next(case.steps)


STEPS = range(count_steps(WRITES[:1]) - (CLIENT == "socket"), count_steps(WRITES[:2]))
faults = ["lost request", "lost reply"] + ["bad token", "suspension", "rate"] * (not IS_PROXIED)
cases = list(itertools.product(faults, STEPS, (1, 2)))
wrong = sum(each(lambda case: Case(*case).play(), cases, 8), [])
at_the_door = threading.Barrier(len(STEPS), lambda: fleet.kill(1), 120)
wrong += sum(each(Case.play, [Case("door dies", step, 1) for step in STEPS]), [])
verdict(not wrong, f"{len(wrong)} of {len(cases) + len(STEPS)} runs with {CLIENT} went wrong" + "".join(f"; {it}" for it in wrong[:3]))
