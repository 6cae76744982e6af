#!/usr/bin/env python3
"""Runs honest clients beside a hostile tenant on a real fleet, and checks that the tenant is contained.

The bystanders keep ledgers, and record all that they send and get back. The tenant has a token for
its own databases, a read-only token for everyone's, and a connection with no token at all. Then
every node is killed and wiped, and what both sides left is read back.
"""

import argparse
import asyncio
import itertools
import json
import random
import resource
import signal
import sys
import uuid
from collections import Counter
from pathlib import Path

import hostile_checks
import record
import wire
from fleet import Fleet, run_folders, until, watch_machine
from hostile_scenes import Crasher, Hostile
from hostile_sql import BREAK_A_CHECK

ROOT = Path(__file__).resolve().parents[2]
NODE_FLAGS = "--threads=2 --cache-mb=128 --disk-mb=256".split()
BYSTANDERS = 6
GIVE_UP_S = 60
SETTINGS = """SELECT foreign_keys, ignore_check_constraints, (SELECT count(*) FROM sqlite_temp_schema),
    'a' LIKE 'A', user_version, total_changes() + last_insert_rowid()
    FROM pragma_foreign_keys, pragma_ignore_check_constraints, pragma_user_version"""


class Stage:
    """The fleet and its bystanders, which are there in every scene."""

    SCHEMA = [
        "CREATE TABLE parents(id INTEGER PRIMARY KEY)",
        "CREATE TABLE ledger(n INTEGER PRIMARY KEY CHECK (n > 0), parent REFERENCES parents, note)",
        "INSERT INTO parents VALUES (1)",
    ]

    def __init__(self, fleet, log, seed):
        self.fleet, self.log, self.rng = fleet, log, random.Random(seed)
        self.bystanders = [f"good.{n}" for n in range(BYSTANDERS)]
        self.turns = {db: asyncio.Lock() for db in self.bystanders}
        self.numbers = {db: itertools.count(1) for db in self.bystanders}
        self.token = fleet.token("--prefix=good.", "--subject=bystander")
        # Who is expected to end nodes, and for how long after that requests may fail.
        self.culprit, self.unsettled_until = None, 0
        self.is_over = False

    def some_node(self):
        alive = [node for node in self.fleet.nodes if node.process and node.process.poll() is None]
        return self.rng.choice(alive or self.fleet.nodes)

    async def request(self, method, path, token, body=b"", node=None, key=None, timeout=30):
        headers = wire.bearer(token) | {"idempotency-key": key}
        status, _, reply = await (node or self.some_node()).http.send(method, path, body, headers, timeout)
        return status, reply

    async def execute(self, db, statements, token, form="execute", baton=None, **options):
        """Returns the status and each statement's result."""
        if form == "execute":
            _, body = wire.encode("pipeline", list(map(wire.statement, statements)), baton, close=True)
        else:
            body = json.dumps(
                {"requests": [{"type": form, "sql": sql} for sql in statements] + [{"type": "close"}]}
            ).encode()
        status, reply = await self.request("POST", f"/db/{db}/v3/pipeline", token, body, **options)
        if status == 400:
            return status, [json.loads(reply)["code"]] * len(statements)
        if status != 200 or form != "execute":
            return status, [None] * len(statements)
        return status, wire.decode("pipeline", len(statements), reply)[1]

    async def owner(self, db):
        return json.loads((await self.request("GET", f"/db/{db}", self.fleet.admin))[1])["owner"]

    async def open_stream(self, db, statements, token, baton=None):
        """Or continues one. Returns its baton."""
        path, body = wire.encode("pipeline", list(map(wire.statement, statements)), baton, close=False)
        status, reply = await self.request("POST", f"/db/{db}/{path}", token, body)
        return json.loads(reply)["baton"] if status == 200 else None

    async def insist(self, db, statements, token, attempted=lambda status: None, **options):
        """Sends it again with one key until its outcome is known."""
        key, deadline = uuid.uuid4().hex, self.log.now() + GIVE_UP_S
        while True:
            status, results = await self.execute(db, statements, token, key=key, **options)
            attempted(status)
            if status not in (429, 503, 504, wire.NO_REPLY, wire.NOT_SENT) or self.log.now() > deadline:
                return status, results
            await asyncio.sleep(0.1)

    async def keep_ledger(self, db):
        while not self.is_over:
            await self.take_turn(db)
            await asyncio.sleep(0.1)

    async def take_turn(self, db):
        """Adds one row, tries two that its schema forbids, and looks at the ledger and at its own connection."""

        def attempted(status):
            nodes_die = bool(self.culprit) or began < self.unsettled_until
            self.log.add("attempt", db=db, at=self.log.now(), status=status, nodes_die=nodes_die)

        async with self.turns[db]:
            n, began = next(self.numbers[db]), self.log.now()
            statements = [
                f"INSERT INTO ledger VALUES ({n}, 1, 'honest') RETURNING *",
                BREAK_A_CHECK,
                "INSERT INTO ledger VALUES (NULL, 2, 'has no parent')",
                "SELECT count(*), sum(n), (SELECT n FROM ledger LIMIT 1) FROM ledger",
            ]
            _, (insert, *forbidden, ledger) = await self.insist(db, statements, self.token, attempted)
            # Apart, since a request that reads pragmas might be given a connection of its own.
            _, (settings,) = await self.insist(db, [SETTINGS], self.token, attempted)
            results = dict(settings=settings, insert=insert, forbidden=forbidden, ledger=ledger)
            self.log.add("turn", db=db, n=n, at=began, seconds=self.log.now() - began, **results)

    async def terms_lost(self):
        replies = [await self.request("GET", "/fleet", self.fleet.admin, node=node) for node in self.fleet.nodes]
        return {
            node.process.pid: json.loads(reply)["terms_lost"]
            for node, (status, reply) in zip(self.fleet.nodes, replies)
            if status == 200
        }

    async def play(self, scene):
        began, before = self.log.now(), await self.terms_lost()
        await scene()
        lost = sum(count - before.get(pid, 0) for pid, count in (await self.terms_lost()).items())
        self.log.add("scene", name=scene.__name__, at=began, seconds=self.log.now() - began, terms_lost=lost)
        await self.revive()

    async def revive(self):
        """Starts every node that has ended, on an empty disk. Returns how many have done so in this culprit's time."""
        ended = [node for node in self.fleet.nodes if node.process.poll() is not None]
        for node in ended:
            self.log.add("death", at=self.log.now(), culprit=self.culprit, words=node.last_words())
            node.wipe()
            await node.start()
        assert await until(self.fleet.is_ready, 60), "the fleet did not come back"
        if ended:
            self.unsettled_until = self.log.now() + hostile_checks.BACK_SOON_S
        return sum(death["culprit"] == self.culprit for death in self.log.entries["death"])

    async def kill_all(self):
        await self.revive()
        culprit, self.culprit = self.culprit, "the audit"
        for node in self.fleet.nodes:
            node.process.kill()
            node.process.wait()
        await self.revive()
        self.culprit = culprit


async def run(args, data):
    # One sender may end four nodes, so the bound shows only in a fleet of more.
    fleet = Fleet(args.binaries, data, args.out, size=6 if args.crashes else 3, node_flags=NODE_FLAGS, bucket_flags=[])
    log = record.Record()
    stage = Stage(fleet, log, args.seed)
    hostile = Hostile(stage, args.seed, args.long)
    scenes = [hostile.leftovers, hostile.knots, hostile.odd_arguments, hostile.files, hostile.garbage]
    scenes += [hostile.interruptions, hostile.runaways] + [hostile.savepoints, hostile.hang_ups] * args.long
    scenes += Crasher(stage).scenes() if args.crashes else []
    try:
        await fleet.start()
        watching = asyncio.create_task(watch_machine(fleet, log))
        await asyncio.gather(*(stage.insist(db, stage.SCHEMA, stage.token) for db in stage.bystanders))
        ledgers = asyncio.gather(*map(stage.keep_ledger, stage.bystanders))
        for scene in scenes:
            await stage.play(scene)
        await stage.kill_all()
        stage.is_over = True
        await ledgers
        for db in stage.bystanders:
            log.add("ledger", db=db, rows=(await stage.insist(db, ["SELECT * FROM ledger"], stage.token))[1][0])
        await stage.play(hostile.remains)
        watching.cancel()
    finally:
        fleet.close()
        log.save(args.out / "record.json.gz")
    return log.entries


def judge(entries):
    figures = {
        "seconds in each scene": {scene["name"]: round(scene["seconds"]) for scene in entries["scene"]},
        "bystanders' requests": dict(Counter(attempt["status"] for attempt in entries["attempt"])),
        "their longest wait": f"{max(turn['seconds'] for turn in entries['turn']):.1f} s",
        "files": dict(Counter(file["status"] for file in entries["file"])),
        "connections with no token": dict(Counter(garbage["kind"] for garbage in entries["garbage"])),
        "requests cut short": sum(one["count"] for one in entries["interruptions"]),
        "runaways": dict(Counter(runaway["result"] for runaway in entries["runaway"])),
        "longest run of a shared thread": f"{max(one['shared_cpu_s'] for one in entries['aftermath'])} s",
        "nodes ended by each sender": [one["nodes_ended"] for one in entries.get("crashes", [])],
        "longest wait for a core, in any second": f"{max(one['waited'] for one in entries['machine']):.2f} s",
    }
    for name, value in figures.items():
        print(f"{name}: {value}")
    return hostile_checks.judge(entries, skipped_tables=[] if entries.get("crashes") else ["crashes", "hold"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    # Gains the attacks that a usual run leaves out; what they add was not measured. Off for the time that they take. Turn it on after changing the
    # sandbox. See journal/hostile-audit.md.
    parser.add_argument("--long", action="store_true", help="every attack, in about six minutes")
    # Gains a test of quarantine on real processes; there is no figure to measure. Off because it needs that build. Turn it on after changing
    # quarantine. See journal/hostile-audit.md.
    parser.add_argument(
        "--crashes", action="store_true", help="try quarantine too; needs a build with deliberate crashes"
    )
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    parser.add_argument("--out", type=Path, default=ROOT / "out/audit", help="for the record and the nodes' logs")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only check the record of an earlier run")
    args = parser.parse_args()
    if args.check:
        return judge(record.load(args.check))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    args.out /= f"hostile-{'long' if args.long else 'short'}-{args.seed}"
    with run_folders(args.out) as data:
        return judge(asyncio.run(run(args, data)))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
