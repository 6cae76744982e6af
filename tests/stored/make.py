"""Has a real build write a small bucket, and saves it with what that build answered.

    python3 tests/stored/make.py DIR_WITH_THE_BINARIES NAME

It writes NAME.bin and NAME.json beside this file. README.md says what they hold.
"""

import base64
import json
import os
import sqlite3
import subprocess
import sys
import time
import zlib
from pathlib import Path
from typing import Any
from urllib.request import urlopen

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parent / "repro"))
import layout  # noqa: E402
from fleet import BIN, Fleet  # noqa: E402

ADMIN = "--admin"
CALLERS = [ADMIN, "--prefix acme.", "--prefix acme. --subject ann"]
TENANT_CALLERS = ["--prefix acme. --tenant acme", "--prefix acme. --tenant acme --subject bob"]
SCHEMA = [
    "CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT, body)",
    "CREATE VIRTUAL TABLE words USING fts5(body)",
    "CREATE TRIGGER indexing AFTER INSERT ON notes WHEN typeof(new.body) = 'text' "
    "BEGIN INSERT INTO words (rowid, body) VALUES (new.id, new.body); END",
]
EVERY_ROW = [
    "SELECT id || ' ' || quote(body) FROM notes ORDER BY id",
    "SELECT 'found ' || rowid FROM words('note') ORDER BY rowid",
]


class Recording:
    """A fleet with keys, and all that a later build must answer as it did."""

    def __init__(self) -> None:
        self.fleet = Fleet()
        self.requests: list[dict[str, Any]] = []
        self.rows: dict[str, list[str]] = {}
        self.past: dict[str, str] = {}
        self.roost("token keygen")
        self.has_tenants = "--tenant" in self.roost("token create --help")
        self.has_history = "--retain" in self.roost("serve --help")

    def roost(self, words: str) -> str:
        command = [BIN / "roost", *words.split()]
        return subprocess.check_output(command, cwd=self.fleet.dir, env={}, text=True).strip()

    def token(self, caller: str) -> str:
        return self.roost(f"token create {caller}")

    def operate(self, words: str) -> None:
        url = f"http://127.0.0.1:{self.fleet.ports[0]}"
        self.roost(f"{words} --url {url} --token {self.token(ADMIN)}")

    def start(self) -> None:
        # An archive's key says when it expires, and a stored bucket is opened for years.
        retain = ["--retain", "100y"] * self.has_history
        for node in range(2):
            self.fleet.start(node, "--keys", self.fleet.dir / "roost.pub", *retain)

    def send(self, method: str, path: str, body: bytes = b"", caller: str = ADMIN) -> None:
        key = f"key-{len(self.requests)}"
        headers = {"Authorization": f"Bearer {self.token(caller)}", "Idempotency-Key": key}
        status, reply = self.fleet.http(0, method, path, body, headers)
        assert status == 200, (status, reply)
        assert b'"error"' not in reply, reply
        sent = {"caller": caller, "method": method, "path": path, "key": key}
        answer = {"status": status, "reply": reply.decode()}
        self.requests.append({**sent, "body": base64.b64encode(body).decode(), **answer})

    def write(self, db: str, *statements: str, caller: str = ADMIN) -> None:
        steps = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        body = json.dumps({"requests": [*steps, {"type": "close"}]}).encode()
        self.send("POST", f"/db/{db}/v3/pipeline", body, caller)

    def run(self, db: str, *statements: str) -> list[str]:
        """With no key. Returns the first column of every row."""
        headers = {"Authorization": f"Bearer {self.token(ADMIN)}"}
        status, results = self.fleet.sql(0, db, *statements, headers=headers)
        assert status == 200, status
        assert all(isinstance(it, list) for it in results), results
        return [row[0] for rows in results for row in rows]

    def add_notes(self, db: str, where: str) -> None:
        for caller in CALLERS + TENANT_CALLERS * self.has_tenants:
            insert = f"INSERT INTO notes (body) VALUES ('a note {where}, née ☃') RETURNING id"
            self.write(db, insert, caller=caller)
        self.read_rows(db)

    def read_rows(self, db: str) -> None:
        self.rows[db] = [
            row if len(row) < 100 else f"crc32 {zlib.crc32(row.encode())}"
            for row in self.run(db, *EVERY_ROW)
        ]

    def describe(self, db: str) -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {self.token(ADMIN)}"}
        return json.loads(self.fleet.http(0, "GET", f"/db/{db}", None, headers)[1])

    def remember(self, db: str) -> int:
        """Has the test export the present state from the history. Returns its txid."""
        self.read_rows(db)
        name, txid = f"past-{len(self.past)}", self.describe(db)["txid"]
        self.past[name], self.rows[name] = f"{db} --txid={txid}", self.rows[db]
        return txid

    def fetch(self, path: str) -> bytes:
        with urlopen(f"http://127.0.0.1:{self.fleet.bucket_port}/repro{path}") as reply:
            return reply.read()

    def object_keys(self, kind: str = "") -> list[str]:
        return list(layout.sizes(lambda query: self.fetch(query).decode(), kind))

    def save(self, name: str) -> None:
        objects = {key: self.fetch(f"/{key}") for key in self.object_keys()}
        (HERE / f"{name}.bin").write_bytes(b"".join(objects.values()))
        manifest = {
            "has_rules": self.has_tenants,
            "past": self.past,
            "rows": self.rows,
            "requests": self.requests,
            "objects": [f"{key} {len(content)}" for key, content in objects.items()],
        }
        (HERE / f"{name}.json").write_text(json.dumps(manifest, indent=1) + "\n")


def sqlite_file() -> bytes:
    file = sqlite3.connect(":memory:", isolation_level=None)
    for sql in ["PRAGMA page_size = 512", *SCHEMA, "INSERT INTO notes VALUES (7, 'a note')"]:
        file.execute(sql)
    return file.serialize()


def add_archived_histories(it: Recording) -> None:
    """A node writes an archive only when many of its databases fall asleep together."""
    sleepers = [f"sleeper-{number}" for number in range(50)]
    for db in sleepers:
        it.run(db, *SCHEMA, f"INSERT INTO notes (body) VALUES ('a note of {db}')")
    for db in sleepers[:2]:
        it.remember(db)
        it.run(db, "INSERT INTO notes (body) VALUES ('a later note')")
        it.read_rows(db)
    time.sleep(70)
    assert len(it.object_keys(layout.ARCHIVES)) >= 2


def add_restores_and_shared_forks(it: Recording) -> None:
    it.send("POST", "/db/acme.layered/fork", b'{"to": "parent"}')
    it.send("POST", "/db/parent/fork", b'{"to": "orphan"}')
    it.send("DELETE", "/db/parent")
    it.remember("acme.layered")
    good = it.remember("orphan")
    it.write("orphan", "DELETE FROM notes WHERE id < 3")
    it.remember("orphan")
    it.send("POST", "/db/orphan/restore", json.dumps({"txid": good}).encode())
    it.read_rows("orphan")


def run_until_a_clean_stop(it: Recording) -> None:
    it.start()
    if it.has_history:
        add_archived_histories(it)
    if it.has_tenants:
        it.operate("tenant quota acme --databases 4 --storage 1GiB")
        it.operate("tenant suspend idle")
        it.operate("token revoke token-0123456789abcdef")
    for db in ["acme.asleep", "acme.awake", "acme.layered"]:
        it.write(db, *SCHEMA)
        it.add_notes(db, "before a clean stop")
    # Pages are compressed one by one, so copies of one blob outgrow the record, yet pack in git.
    it.write(
        "acme.layered",
        "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 43) "
        f"INSERT INTO notes (body) SELECT x'{os.urandom(3900).hex()}' FROM n",
    )
    if it.has_history:
        add_restores_and_shared_forks(it)
    it.send("PUT", "/db/imported/file", sqlite_file())
    it.send("POST", "/db/acme.asleep/fork", b'{"to": "forked"}')
    for db in ["deleted", "reborn"]:
        it.run(db, *SCHEMA, "INSERT INTO notes (body) VALUES ('a note to delete')")
        it.send("DELETE", f"/db/{db}")
    it.write("reborn", *SCHEMA, "INSERT INTO notes (body) VALUES ('a note of its second life')")
    for db in ["imported", "forked", "reborn"]:
        it.read_rows(db)
    for node in it.fleet.nodes.values():
        node.terminate()
        node.wait()


def run_until_killed(it: Recording) -> None:
    it.start()
    it.add_notes("acme.layered", "in a layer")
    # An export takes a checkpoint, which writes the layer.
    it.operate("export acme.layered exported")
    older_terms = {key.split("/")[-2] for key in it.object_keys(layout.PACKS)}
    for db in ["acme.awake", "acme.layered"]:
        it.add_notes(db, "in a pack")
        if it.has_history:
            it.remember(db)
    while all(key.split("/")[-2] in older_terms for key in it.object_keys(layout.PACKS)):
        time.sleep(0.1)
    it.write("acme.new", *SCHEMA)
    for db in ["acme.awake", "acme.layered", "acme.new"]:
        it.add_notes(db, "in a segment")
    if it.has_tenants:  # Such builds also keep a commit of over 256 KiB in an overflow object.
        it.write("acme.awake", "INSERT INTO notes (body) VALUES (randomblob(263000))")
        it.read_rows("acme.awake")
    for node in it.fleet.nodes.values():
        node.kill()
    for node in it.fleet.nodes.values():
        node.wait()


if __name__ == "__main__":
    recording = Recording()
    run_until_a_clean_stop(recording)
    run_until_killed(recording)
    recording.save(sys.argv[2])
