"""Seeded programs of `foreign_keys` pragmas, rebuilds and deletes, each against one local connection to SQLite.

Each step is sent as a stock client sends it, or as a job of `roost sql --prefix`. Between steps come refusals, repeats, dry runs,
restores and failovers. After each step the database must be as the local one is, or the step must have failed and changed nothing.
A delete may fail only if the program has an `OFF` with no `ON` since. Each program keeps one connection while its node lives. An `ON` by
a later one does not end an `OFF`, so the program then forgets those.

One difference is documented, and left out: a table is dropped only while foreign keys are off."""
import http.client, json, random, sqlite3, subprocess
from fleet import BIN, Fleet, each, verdict

SEEDS, ROUNDS, STEPS = 24, 3, 20
OFF, ON, DELETE = "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON", "DELETE FROM parent WHERE id = (SELECT min(id) FROM parent)"
SCHEMA = ["CREATE TABLE parent(id INTEGER PRIMARY KEY)", "CREATE TABLE child(p REFERENCES parent ON DELETE CASCADE)",
          f"INSERT INTO parent SELECT value FROM json_each('{list(range(99))}')", "INSERT INTO child SELECT id FROM parent"]
STATE = """SELECT json_array((SELECT group_concat(id) FROM parent), (SELECT group_concat(p) FROM child),
    (SELECT "table" FROM pragma_foreign_key_list('child')))"""
COPY_FIRST = ["CREATE TABLE new(id INTEGER PRIMARY KEY)", "INSERT INTO new SELECT * FROM parent", "DROP TABLE parent",
              "ALTER TABLE new RENAME TO parent"]
RENAME_FIRST = ["PRAGMA legacy_alter_table = ON", "ALTER TABLE parent RENAME TO old", SCHEMA[0], "INSERT INTO parent SELECT * FROM old",
                "DROP TABLE old", "PRAGMA legacy_alter_table = OFF"]
DELETES = [[DELETE], ["REPLACE INTO parent SELECT max(p) FROM child"]]
TOO_BIG = "CREATE TABLE files AS SELECT randomblob(4000000)"


def batch(statements):
    steps = [{"stmt": {"sql": sql}, "condition": {"type": "ok", "step": i - 1} if i else None} for i, sql in enumerate(statements)]
    return {"type": "batch", "batch": {"steps": steps}}


class Program:
    def __init__(self, seed):
        self.rng, self.db, self.sent, self.log = random.Random(seed), f"t{seed}.app", [], []
        self.has_said_off = self.has_earlier_off = False
        self.connect()
        self.local = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
        self.local.executescript(";".join([ON, *SCHEMA]))
        assert self.call("PUT", f"/tenants/t{seed}/quota", {"bytes": 1 << 20})[0] == 200
        assert self.send(SCHEMA) == "ok"

    def connect(self) -> None:
        self.connection = http.client.HTTPConnection("127.0.0.1", fleet.ports[0], timeout=40)
        self.has_earlier_off = self.has_said_off

    def call(self, method, path, body=None, key=None):
        for _ in range(20):
            self.connection.request(method, path, body and json.dumps(body), {"Idempotency-Key": key} if key else {})
            answer = self.connection.getresponse()
            status, reply = answer.status, answer.read()
            if status not in (429, 503):
                return status, json.loads(reply or "{}")
        raise RuntimeError(reply)

    def send(self, statements):
        """ "ok", or the code of the first error."""
        forms = [[batch(statements)], [{"type": "sequence", "sql": ";".join(statements)}]]
        forms += [[{"type": "execute", "stmt": {"sql": statements[0]}}]] * (len(statements) == 1)
        body = {"requests": [*self.rng.choice(forms), *self.rng.choice([[], [{"type": "get_autocommit"}]]), {"type": "close"}]}
        key = self.rng.choice([None, f"key-{self.rng.random()}"])
        status, reply = self.call("POST", f"/db/{self.db}/v3/pipeline", body, key)
        if status != 200:
            return reply["code"]
        self.sent += [(body, key)] * bool(key)
        first = reply["results"][0]
        errors = [first.get("error"), *first.get("response", {}).get("result", {}).get("step_errors", [])]
        return next((error["code"] for error in errors if error), "ok")

    def job(self, statements, *flags):
        command = [BIN / "roost", "sql", "--prefix", self.db, ";".join(statements), "--job", f"j{len(self.log)}", *flags]
        env = {"HOME": str(fleet.dir), "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"}
        return subprocess.run(command, env=env, capture_output=True).returncode == 0

    def run(self, statements):
        """Returns whether it succeeded or was rightly refused."""
        told = self.send(statements)
        self.log.append((statements, told))
        if told == "ok":
            self.local.executescript(";".join(statements))
            self.has_said_off = (self.has_said_off or statements[0] == OFF) and statements[-1] != ON
            if self.has_earlier_off and not self.has_said_off:
                assert self.send(["PRAGMA roost_forget_offs"]) == "ok"
                self.has_earlier_off = False
        return told == "ok" or told == "PRAGMA_WITHOUT_EFFECT" and self.has_said_off

    def step(self):
        """Returns whether each answer was one that is allowed."""
        rng, [(is_on,)] = self.rng, self.local.execute("PRAGMA foreign_keys")
        work = rng.choice(DELETES + [COPY_FIRST, RENAME_FIRST] * (not is_on))
        migration = [OFF, "BEGIN", *rng.choice([*DELETES, COPY_FIRST, RENAME_FIRST]), "COMMIT", ON]
        script = rng.choice([migration, migration[:-1], [ON, DELETE]])
        kind = rng.choice(["client"] * 8 + ["job", "dry run", "failed job", "refusal", "repeat", "restore"])
        self.log.append(kind)
        match kind:
            case "client":
                in_batch = [["BEGIN", *pragmas, *work, "COMMIT"] for pragmas in ([], [ON], [OFF, ON])]
                return self.run(rng.choice([[OFF], [OFF], [ON], *DELETES, *in_batch, migration, migration[:-1], ["BEGIN", OFF, "ROLLBACK"]]))
            case "job":
                # A job is a connection of its own.
                self.local.executescript(";".join([*script, ON if is_on else OFF]))
                return self.job(script)
            case "dry run":
                return self.job(script, "--dry-run")
            case "failed job":
                return not self.job([*script[:2], "DELETE FROM absent", *script[2:]])
            case "refusal":
                return self.send(rng.choice([[ON, TOO_BIG], [TOO_BIG, OFF]])) == "STORAGE_QUOTA_EXCEEDED"
            case "repeat":
                return all(self.call("POST", f"/db/{self.db}/v3/pipeline", *copy)[0] == 200 for copy in reversed(self.sent))
            case _:
                txid = self.call("GET", f"/db/{self.db}")[1]["txid"]
                return self.send(["DELETE FROM child"]) == "ok" and self.call("POST", f"/db/{self.db}/restore", {"txid": txid})[0] == 200

    def play(self):
        """The first difference, if there is one."""
        for _ in range(STEPS):
            is_allowed = self.step()
            _, reply = self.call("POST", f"/db/{self.db}/v3/pipeline", {"requests": [{"type": "execute", "stmt": {"sql": STATE}}]})
            [[state]], [(expected,)] = reply["results"][0]["response"]["result"]["rows"], self.local.execute(STATE)
            if not is_allowed or state["value"] != expected:
                return f"{self.db} {'differs' if is_allowed else 'got a wrong answer'} after {self.log[-8:]}"


fleet = Fleet(nodes=1)
programs, wrong = each(Program, range(SEEDS)), []
for number in range(ROUNDS):
    if number:
        fleet.kill(0)
        fleet.start(0)
        each(Program.connect, programs)
    if wrong := list(filter(None, each(Program.play, programs))):
        break
verdict(not wrong, f"{len(wrong)} of {SEEDS} programs went wrong {wrong[:1]}")
