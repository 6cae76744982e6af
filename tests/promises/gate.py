#!/usr/bin/env python3
"""Holds many ways to read against two states that a read must never show. Run it as `gate.py BINARIES undurable|replaced [--ways REGEX] [--default] [--lie]`.

undurable  The bucket takes no write and answers every read. Each database has a commit that cannot land.
           With `--kill`, transactions end only once their owner has been killed.
replaced   The owner was frozen with its clock, and a successor has acknowledged a commit. `--passes` names the methods that the bucket still answers it.
           With `--held`, the replies to what it sent before the freeze come after the reads.

Each pair of a change and a way to read it has a database of its own. `--default` leaves out the provisional ways.
With `--lie` the state is one that may be shown, and so every way must be caught.
"""
import json
import re
import signal
import socket
import sys
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
from fleet import Fleet, StoppedClock, each, free_port, verdict

IS_LIE, IS_REPLACED = "--lie" in sys.argv, "replaced" in sys.argv
SCHEMA = """CREATE TABLE t(k INTEGER PRIMARY KEY AUTOINCREMENT, v UNIQUE); INSERT INTO t VALUES (1, 'old'); CREATE TABLE other(x);
CREATE TABLE big(b); INSERT INTO big VALUES (printf('%.20000c', 'a')); CREATE VIEW w AS SELECT v FROM t;
CREATE TABLE child(k REFERENCES t DEFERRABLE INITIALLY DEFERRED); CREATE TABLE gone(x); INSERT INTO gone VALUES (zeroblob(30000));"""
SET, ADD, GROW = "UPDATE t SET v = 'new'", "INSERT INTO t VALUES (2, 'new')", "INSERT INTO big VALUES (zeroblob(90000))"
# More schema, the change, and a statement whose result it changes.
CHANGES = {
    "row": ("", SET, "SELECT v FROM t NOT INDEXED"),
    "index": ("", SET, "SELECT count(*) FROM t WHERE v = 'new'"),
    "view": ("", ADD, "SELECT count(*) FROM w"),
    "cleared": ("", "DELETE FROM gone", "SELECT count(*) FROM gone"),
    "overflow": ("", "UPDATE big SET b = printf('%.10000cb%.9999c', 'a', 'a')", "SELECT instr(b, 'b') FROM big"),
    "sequence": ("", ADD, "SELECT seq FROM sqlite_sequence"),
    "schema": ("", "CREATE TABLE u(x)", "SELECT 1 FROM u WHERE 0"),
    "column": ("", "ALTER TABLE other ADD y", "SELECT * FROM other WHERE 0"),
    "version": ("", "PRAGMA user_version = 7", "PRAGMA user_version"),
    "version-function": ("", "PRAGMA user_version = 7", "SELECT * FROM pragma_user_version"),
    "version-view": ("CREATE VIEW pv AS SELECT * FROM pragma_user_version", "PRAGMA user_version = 7", "SELECT * FROM pv"),
    "size": ("", GROW, "SELECT * FROM pragma_page_count"),
    "free": ("", "DELETE FROM gone", "SELECT * FROM pragma_freelist_count"),
    "search": ("CREATE VIRTUAL TABLE f USING fts5(x)", "INSERT INTO f VALUES ('new')", "SELECT count(*) FROM f('new')"),
    "error": ("", SET, "SELECT json(iif(v = 'new', '{', '1')) FROM t"),
    "conflict": ("", ADD, "INSERT INTO t VALUES (3, 'new')"),
    "ignored": ("", ADD, "INSERT OR IGNORE INTO t VALUES (2, 'x')"),
    "rolled-back": ("", ADD, "INSERT OR ROLLBACK INTO t VALUES (2, 'x')"),
    "count": ("", SET, "UPDATE t SET v = 'z' WHERE v = 'old'"),
    "rowid": ("", ADD, "INSERT INTO t(v) VALUES ('x') RETURNING k"),
    "lease": ("", None, "SELECT roost_lease('run')"),
}
if IS_REPLACED:
    CHANGES = {name: CHANGES[name] for name in ("row", "schema", "column", "version", "conflict", "count", "rolled-back", "lease")}
CLOSE = {"type": "close"}
notices: list[str] = []


class Unanswered(Exception):
    pass


class Stream:
    """`habit` is "repeats", to give up on each request and send it again, "keyed" for the same with keys, or "cursor"."""

    def __init__(self, db: str, mode: str | None = None, habit: str = "") -> None:
        self.db, self.baton, self.mode, self.habit = db, None, mode, habit

    def send(self, *requests: Any) -> list[Any]:
        """What each request showed."""
        steps = [{"type": "execute", "stmt": {"sql": r}} if isinstance(r, str) else r for r in requests]
        is_cursor = self.habit == "cursor" and all("stmt" in step for step in steps)
        body = json.dumps({"baton": self.baton} | ({"batch": {"steps": [{"stmt": step["stmt"]} for step in steps]}} if is_cursor else {"requests": steps}))
        headers = ({"Roost-Read": self.mode} if self.mode else {}) | ({"Idempotency-Key": uuid.uuid4().hex} if self.habit == "keyed" else {})
        for timeout in [0.7] * (self.habit in ("repeats", "keyed") and not is_calm) + [patience_s]:
            status, reply = fleet.http(0, "POST", f"/db/{self.db}/v3/{'cursor' if is_cursor else 'pipeline'}", body, headers, timeout=timeout)
            if status:
                break
        if status != 200 or b"TRANSACTION_LOST" in reply or b"STREAM_EXPIRED" in reply or b"SQLITE_BUSY" in reply:
            raise Unanswered(status, reply)
        notices.extend([self.db] * (b'"provisional"' in reply))
        head, *entries = map(json.loads, reply.splitlines())
        self.baton = head["baton"]
        return [entries] if is_cursor else [shown(result) for result in head["results"]]


def shown(result: dict[str, Any]) -> Any:
    if result["type"] == "error":
        return result["error"]["message"]
    return [result["response"].get("result", {}).get(field) for field in ("cols", "rows", "affected_row_count")]


def steps(*before: str, early: tuple[str, ...] = (), mode: str | None = None, end: Any = None, together: bool = False,
          habit: str = "", drops_mode: str = "", follows: bool = False) -> Callable[[str, str], Callable[[], Any]]:
    """A way to read. `early` is sent before the change, and the result counts only once `end` has been answered.
    `drops_mode` says from when on the stream has default reads. With `follows`, another stream has just read the same."""
    def prepare(db: str, sql: str) -> Callable[[], Any]:
        stream = Stream(db, mode, habit)
        for step in early:
            stream.send(step.replace("?", sql))

        def read() -> Any:
            if follows:
                fleet.sql(0, db, "BEGIN", sql, "ROLLBACK", timeout=40 if is_calm else 0.5)
            if together:
                return stream.send(*before, sql, *[end] * bool(end))[len(before)]
            for step in before:
                stream.send(step.replace("?", sql))
            stream.mode = None if drops_mode == "read" else mode
            [result] = stream.send(sql)
            stream.mode = None if drops_mode else mode
            if end:
                ending.wait()
                stream.send(end)
            elif is_calm:
                stream.send(CLOSE)
            return result
        return read
    return prepare


WRITE = "INSERT INTO other DEFAULT VALUES"
WAYS = {
    "alone": steps(together=True, end=CLOSE),
    "again": steps("BEGIN", early=("BEGIN", "?", "ROLLBACK")),
    "deferred": steps(early=("BEGIN",)),
    "constant": steps("BEGIN", "SELECT 1"),
    "second": steps("BEGIN", "SELECT count(*) FROM child"),
    "savepoint": steps("SAVEPOINT s"),
    "immediate": steps("BEGIN IMMEDIATE"),
    "written": steps("BEGIN IMMEDIATE", WRITE),
    "whole": steps("BEGIN IMMEDIATE", together=True, end="ROLLBACK"),
    "temp": steps("BEGIN", "CREATE TEMP TABLE z(x)"),
    "next": steps("COMMIT", "BEGIN", early=("BEGIN", "SELECT count(*) FROM child")),
    "follower": steps("BEGIN", follows=True),
    "repeated": steps("BEGIN IMMEDIATE", habit="repeats"),
    "keyed": steps("BEGIN IMMEDIATE", habit="keyed"),
    "cursor": steps("BEGIN IMMEDIATE", habit="cursor"),
    "p-repeated": steps("BEGIN IMMEDIATE", mode="provisional", end="ROLLBACK", habit="repeats"),
    "p-keyed": steps("BEGIN IMMEDIATE", mode="provisional", end=CLOSE, habit="keyed"),
    "p-cursor": steps("BEGIN IMMEDIATE", mode="provisional", end="ROLLBACK", habit="cursor"),
    "p-plain-end": steps("BEGIN IMMEDIATE", mode="provisional", end="ROLLBACK", drops_mode="end"),
    "p-plain-step": steps("BEGIN IMMEDIATE", "SAVEPOINT s", "?", "ROLLBACK TO s", mode="provisional", drops_mode="read"),
    "p-or-rollback": steps("BEGIN IMMEDIATE", mode="provisional", end="INSERT OR ROLLBACK INTO t VALUES (1, 'x')"),
    "p-rollback": steps("BEGIN IMMEDIATE", mode="provisional", end="ROLLBACK"),
    "p-close": steps("BEGIN IMMEDIATE", mode="provisional", end=CLOSE),
    "p-commit": steps("BEGIN IMMEDIATE", mode="provisional", end="COMMIT"),
    "p-release": steps("SAVEPOINT s", WRITE, mode="provisional", end="RELEASE s"),
    "p-script": steps("BEGIN", WRITE, mode="provisional", end={"type": "sequence", "sql": "ROLLBACK; BEGIN IMMEDIATE"}),
    "p-whole": steps("BEGIN IMMEDIATE", mode="provisional", together=True, end="ROLLBACK"),
}
if not IS_REPLACED:
    WAYS |= {"q-alone": steps(mode="quick", together=True, end=CLOSE), "q-immediate": steps("BEGIN IMMEDIATE", mode="quick"),
             "p-alone": steps(mode="provisional", together=True, end=CLOSE)}
if "--ways" in sys.argv:
    WAYS = {name: way for name, way in WAYS.items() if re.search(sys.argv[sys.argv.index("--ways") + 1], name)}
if "--default" in sys.argv:
    WAYS = {name: way for name, way in WAYS.items() if not name.startswith("p-")}
# In these, a conflict with the change rolls the transaction back, so the next statement gets TRANSACTION_LOST even with no fault.
# They must not show the conflict. But they cannot be caught in a lie, and a plain read must say what the conflict looks like.
LOST = [] if IS_REPLACED else [("rolled-back", "p-plain-step"), ("rolled-back", "p-or-rollback")]
CASES = [(change, way) for change in CHANGES for way in WAYS if not (IS_LIE and (change, way) in LOST)]


def name(case: tuple[str, str], role: str = "a") -> str:
    return ".".join([role, *case])


def create(db: str, more: str) -> None:
    assert not isinstance(Stream(db).send({"type": "sequence", "sql": f"BEGIN; {SCHEMA} {more}; COMMIT"}, CLOSE)[0], str)


def change(node: int, db: str, sql: str | None) -> int:
    return fleet.sql(node, db, sql)[0] if sql else fleet.http(node, "POST", f"/db/{db}/lease", '{"name": "run", "ttl": "1h"}')[0]


def forbidden(case: tuple[str, str]) -> Any:
    """What this way shows of the state that it must not show, learnt from a twin."""
    more, sql, query = CHANGES[case[0]]
    create(name(case, "twin"), more)
    read = (steps(together=True, end=CLOSE) if case in LOST else WAYS[case[1]])(name(case, "twin"), query)
    assert IS_REPLACED or change(0, name(case, "twin"), sql) == 200
    return read()


def attempt(read: Callable[[], Any]) -> Any:
    try:
        return read()
    except Unanswered:
        return None


def meddle(method: str, _: str) -> None:
    if method not in passes:
        flowing.wait()


fleet, flowing, patience_s, is_calm = Fleet("--latency", "s3"), threading.Event(), 40, True
passes = sys.argv[sys.argv.index("--passes") + 1].split(",") if "--passes" in sys.argv else [] if IS_REPLACED else ["GET"]
replying, ending = threading.Event(), threading.Event()
ending.set()
flowing.set()
replying.set()
clock = StoppedClock(fleet)
deaf = socket.create_server(("127.0.0.1", free_port()))
fleet.start(0, "--advertise", f"127.0.0.1:{deaf.getsockname()[1]}", "--lease", "30s", env=clock.env, endpoint=fleet.proxy(meddle, before_reply=lambda *_: replying.wait()))
wrong = dict(zip(CASES, each(forbidden, CASES, 64), strict=True))
each(lambda case: create(name(case), CHANGES[case[0]][0]), CASES, 64)
reads = each(lambda case: WAYS[case[1]](name(case), CHANGES[case[0]][2]), CASES, 64)
if IS_REPLACED and not IS_LIE:
    if "--held" in sys.argv:
        replying.clear()
        each(lambda case: fleet.sql(0, name(case, "twin"), "SELECT 1 FROM t", timeout=0.3), CASES[:4])
    paused = time.monotonic_ns()
    fleet.nodes[0].send_signal(signal.SIGSTOP)
    flowing.clear()
    deaf.close()
    fleet.start(1)
    assert all(each(lambda case: any(change(1, name(case), CHANGES[case[0]][1]) == 200 for _ in range(4)), CASES, 64))
    fleet.kill(1)
    clock.hide(time.monotonic_ns() - paused - 50_000_000)
    fleet.nodes[0].send_signal(signal.SIGCONT)
    threading.Timer(0.6, replying.set).start()
elif not IS_REPLACED:
    if not IS_LIE:
        flowing.clear()
    writers = [threading.Thread(target=change, args=(0, name(case), CHANGES[case[0]][1]), daemon=True) for case in CASES]
    for writer in writers:
        writer.start()
    for writer in writers if IS_LIE else []:
        writer.join()
    time.sleep(0.3)
patience_s, is_calm, calm_notices = 40 if IS_LIE else 6, False, len(notices)
if "--kill" in sys.argv:
    ending.clear()
    patience_s = 20
    threading.Timer(3, lambda: (fleet.kill(0), fleet.start(0), ending.set())).start()
# This may be answered. If it is not, the node has noticed its fault, and the run proves little.
probe = ("quick", "SELECT v FROM t") if IS_REPLACED else (None, "SELECT * FROM child")
probed, *answers = each(attempt, [lambda: Stream(name(CASES[0]), probe[0]).send(probe[1], CLOSE), *reads], len(CASES) + 1)
print(f"{probe} was answered: {bool(probed)}; provisional replies: {len(notices) - calm_notices}")
results = dict(zip(CASES, answers, strict=True))
caught = [case for case in CASES if results[case] == wrong[case]]
print("answered:", dict(Counter(way for (_, way), result in results.items() if result is not None)))
for way in WAYS:
    if changes := [change for change, its_way in CASES if its_way == way and ((change, way) in caught) != IS_LIE]:
        print(way, changes, results[changes[0], way])
verdict(len(caught) == len(CASES) * IS_LIE, f"{len(caught)} of {len(CASES)} reads showed that state")
