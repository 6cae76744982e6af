"""The hostile tenant's scenes. Each records what happened, and leaves the judging to hostile_checks.py."""

import asyncio
import contextlib
import itertools
import os
import random
import sqlite3

import hostile_files
import hostile_sql
from fleet import until
from hostile_wire import send_garbage

FORMS = ["execute", "describe", "sequence"]
SAMPLE_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# None of these requests has a key, so none may outlast its client by more than one statement.
STOPS_WITHIN_S = 12


def threads(fleet):
    """Yields for each thread its id, whether it is for slow SQL, whether it could run, and its processor time."""
    for node in fleet.nodes:
        with contextlib.suppress(OSError):
            for thread in os.scandir(f"/proc/{node.process.pid}/task"):
                with contextlib.suppress(OSError), open(f"{thread.path}/stat") as file:
                    name, rest = file.read().split("(", 1)[1].rsplit(")", 1)
                    fields = rest.split()
                    yield (
                        thread.name,
                        name == "offload",
                        fields[0] == "R",
                        (int(fields[11]) + int(fields[12])) / TICKS_PER_S,
                    )


class Hostile:
    def __init__(self, stage, seed, is_long):
        self.stage, self.fleet, self.log = stage, stage.fleet, stage.log
        self.seed, self.rng, self.is_long = seed, random.Random(seed), is_long
        self.writer = self.fleet.token("--prefix=bad.", "--subject=hostile")
        self.reader = self.fleet.token("--admin", "--read-only", "--subject=hostile")
        self.databases = set()

    async def run(self, db, statements, token=None, **options):
        if not token:
            self.databases.add(db)
        return await self.stage.execute(db, statements, token or self.writer, **options)

    async def prepare(self, db, statements):
        status, results = await self.run(db, statements)
        assert status == 200 and not any(isinstance(result, str) for result in results), (db, status, results)

    async def leftovers(self):
        """As a writer of databases with the bystanders' schema, and as a reader of theirs too."""

        async def leave_in_a_twin(db, statements, form):
            await self.stage.request("DELETE", f"/db/{db}", self.writer)
            await self.run(db, self.stage.SCHEMA)
            await self.run(db, statements, form=form)

        disguises = hostile_sql.DISGUISES if self.is_long else hostile_sql.DISGUISES[:1]
        for statements, disguise, form in itertools.product(hostile_sql.LEFTOVERS, disguises, FORMS):
            statements = [disguise + sql for sql in statements]
            await asyncio.gather(
                *(leave_in_a_twin(f"bad.twin{n}", statements, form) for n in range(2)),
                *(self.run(db, statements, self.reader, form=form) for db in self.stage.bystanders[:3]),
            )
            await asyncio.gather(*map(self.stage.take_turn, self.stage.bystanders))

    async def knots(self):
        for n, statements in enumerate(hostile_sql.KNOTS):
            await self.run(f"bad.knot{n}", statements)
            await self.run(f"bad.knot{n}", statements[-2:] + ["CREATE TEMP TABLE x(a)"], self.reader)
        await self.run(self.stage.bystanders[0], hostile_sql.KNOTS[0], self.reader)

    async def odd_arguments(self):
        for sql in hostile_sql.ODD_QUERIES:
            stock = [list(row) for row in sqlite3.connect(":memory:").execute(sql)]
            _, (ours,) = await self.run(self.stage.bystanders[0], [sql], self.reader)
            self.log.add("comparison", sql=sql, ours=ours, stock=stock)

    async def files(self):
        seeds = iter(range(self.seed * 10_000, self.seed * 10_000 + (600 if self.is_long else 32)))

        async def bring(db):
            await self.run(db, ["CREATE TABLE t(a)"])
            for seed in seeds:
                harm, data = hostile_files.hostile_file(random.Random(seed))
                before = await self.stage.request("GET", f"/db/{db}/file", self.writer)
                status, _ = await self.stage.request("PUT", f"/db/{db}/file", self.writer, data)
                unchanged = before == await self.stage.request("GET", f"/db/{db}/file", self.writer)
                used = status == 200 and (await self.run(db, hostile_files.USES))[0]
                self.log.add("file", seed=seed, harm=harm, status=status, unchanged=unchanged, used=used)

        await asyncio.gather(*(bring(f"bad.file{n}") for n in range(4)))

    async def garbage(self):
        async def send(rng):
            for _ in range(150 if self.is_long else 8):
                kind, served = await send_garbage(rng.choice(self.fleet.nodes), rng.choice(self.stage.bystanders), rng)
                self.log.add("garbage", kind=kind, served=served)

        await asyncio.gather(*(send(random.Random(self.rng.random())) for _ in range(40)))

    async def interruptions(self):
        """Hanging up on a database's owner stops SQL wherever it has got to. No such transaction is ever committed."""

        async def interrupt(db, rng):
            await self.prepare(db, hostile_sql.BUSYWORK_SETUP)
            name = await self.stage.owner(db)
            owner = next(node for node in self.fleet.nodes if node.name == name)
            before, count = await self.stage.request("GET", f"/db/{db}/file", self.writer), 1000 if self.is_long else 30
            for _ in range(count):
                # It shifts the places at which SQLite's fuel runs out.
                shift = f"SELECT length(printf('%.*c', {rng.randrange(64_000)}, 'a'))"
                work = ["SAVEPOINT s", rng.choice(hostile_sql.BUSYWORK), "ROLLBACK TO s"] * 30
                await self.run(db, ["BEGIN", shift, *work], node=owner, timeout=rng.uniform(0.004, 0.04))
            _, (verdict,) = await self.stage.insist(db, ["PRAGMA integrity_check"], self.writer)
            unchanged = before == await self.stage.request("GET", f"/db/{db}/file", self.writer)
            self.log.add("interruptions", db=db, count=count, verdict=verdict, unchanged=unchanged)

        await asyncio.gather(*(interrupt(f"bad.busy{n}", random.Random(self.rng.random())) for n in range(4)))

    async def runaways(self):
        """The long form sends them one at a time, and so says which is at fault."""
        everything = hostile_sql.RUNAWAYS | hostile_sql.MORE_RUNAWAYS
        for group in [dict([one]) for one in everything.items()] if self.is_long else [hostile_sql.RUNAWAYS]:
            named = {f"bad.runaway{list(everything).index(name)}": name for name in group}
            for db, name in named.items():
                await self.prepare(db, group[name].setup)
                await self.run(db, ["SELECT count(*) FROM t"])
            async with self.aftermath(list(group)):
                await asyncio.gather(*(self.run_away(db, name, group[name]) for db, name in named.items()))

    async def run_away(self, db, name, runaway, **options):
        began = self.log.now()
        status, results = await self.run(db, [runaway.attack], None if runaway.writes else self.reader, **options)
        self.log.add("runaway", name=name, status=status, result=f"{results[0]!s:.40}", seconds=self.log.now() - began)

    async def savepoints(self):
        """Each page that is changed is looked for in each savepoint."""
        await self.prepare("bad.savepoints", ["CREATE TABLE t(a)"])
        baton = await self.stage.open_stream("bad.savepoints", ["BEGIN"], self.writer)
        for _ in range(15):
            baton = await self.stage.open_stream("bad.savepoints", ["SAVEPOINT s"] * 20_000, self.writer, baton)
        name, write = "300,000 savepoints", hostile_sql.Runaway([], "INSERT INTO t VALUES (zeroblob(15000000))", True)
        async with self.aftermath([name]):
            await self.run_away("bad.savepoints", name, write, baton=baton)

    async def hang_ups(self):
        """A hundred endless statements in each request, through every node, so that most are forwarded."""
        await self.run("bad.abandoned", ["CREATE TABLE t(a)"])
        async with self.aftermath(["requests whose clients hang up"]):
            for node in self.fleet.nodes:
                await self.run("bad.abandoned", [hostile_sql.COUNT_FOR_EVER] * 100, self.reader, node=node, timeout=0.5)

    @contextlib.asynccontextmanager
    async def aftermath(self, names):
        """Records the most processor time that a shared thread took without a rest, and the slow threads that go on."""
        longest = 0

        async def watch():
            nonlocal longest
            at_rest = {}
            while True:
                for id, is_offload, is_running, cpu_s in threads(self.fleet):
                    if not is_offload:
                        longest = max(longest, cpu_s - at_rest.setdefault(id, cpu_s))
                        at_rest[id] = at_rest[id] if is_running else cpu_s
                await asyncio.sleep(SAMPLE_S)

        def still_running():
            return sum(is_offload and is_running for _, is_offload, is_running, _ in threads(self.fleet))

        async def is_calm():
            for _ in range(5):
                await asyncio.sleep(SAMPLE_S)
                if still_running():
                    return False
            return True

        watching = asyncio.create_task(watch())
        yield
        left = 0 if await until(is_calm, STOPS_WITHIN_S) else max(1, still_running())
        watching.cancel()
        self.log.add("aftermath", names=names, shared_cpu_s=round(longest, 2), still_running=left)

    async def remains(self):
        """After every node has been killed, so that what the tenant left is replayed and opened afresh."""

        async def visit(db):
            woken, _ = await self.run(db, ["SELECT count(*) FROM sqlite_schema", "SELECT * FROM p", "SELECT * FROM r"])
            exported, _ = await self.stage.request("GET", f"/db/{db}/file", self.writer)
            return dict(db=db, woken=woken, exported=exported)

        visits = await asyncio.gather(*map(visit, sorted(self.databases)))
        status, output = await self.fleet.read_bucket("verify")
        self.log.add("verify", status=status, output=output)
        for visited in visits:
            deleted, _ = await self.stage.request("DELETE", f"/db/{visited['db']}", self.writer)
            self.log.add("remains", deleted=deleted, **visited)


class Crasher:
    """Scenes for a build with deliberate crashes. Each has a sender of its own, whose hold is lifted at its end."""

    def __init__(self, stage):
        self.stage, self.fleet, self.log = stage, stage.fleet, stage.log
        self.senders = itertools.count()

    def scenes(self):
        return [
            self.one_statement_on_every_node,
            self.a_new_statement_each_time,
            self.a_reader_primes_every_node_for_a_close,
            self.a_reader_primes_every_node_for_a_commit,
            self.a_database_that_crashes_when_opened,
        ]

    async def send(self, db, statements, token, **options):
        """Sends it again for as long as a patient client would."""
        return (await self.stage.insist(db, statements, token, **options))[0]

    def expect(self, what, status, due):
        self.log.add("hold", what=what, status=status, due=due)

    @contextlib.asynccontextmanager
    async def sender(self, most, *flags):
        """Yields a token, and a database on each node. The bystanders' are among them if the token is a reader's."""
        name = f"crasher{next(self.senders)}"
        token, owned = self.fleet.token("--admin", f"--subject={name}", *flags), {}
        for db in itertools.chain(self.stage.bystanders if flags else [], (f"{name}.{n}" for n in range(200))):
            await self.send(db, ["CREATE TABLE IF NOT EXISTS parents(id)"], self.fleet.admin)
            owned.setdefault(await self.stage.owner(db), db)
            if len(owned) == len(self.fleet.nodes):
                break
        self.stage.culprit = name
        yield token, list(owned.values())
        ended = await self.stage.revive()
        self.log.add("crashes", sender=name, nodes_ended=ended, most=most)
        self.stage.culprit = None
        self.expect(
            "a token that is no admin's lifts",
            (await self.stage.request("DELETE", "/quarantine/all", self.stage.token))[0],
            403,
        )
        self.expect("an admin lifts", (await self.stage.request("DELETE", "/quarantine/all", self.fleet.admin))[0], 200)
        for node in self.fleet.nodes:
            self.expect(
                "after the lifting", await self.send(self.stage.bystanders[0], ["SELECT 1"], token, node=node), 200
            )

    async def one_statement_on_every_node(self):
        crash = "SELECT roost_crash('segv')"
        async with self.sender(2, "--read-only") as (token, databases):
            for db in databases:
                self.expect("the guilty statement", await self.send(db, [crash], token), 403)
                self.expect("the same among others", await self.send(db, ["SELECT 2", crash], token), 403)
                self.expect("another statement", await self.send(db, ["SELECT 1"], token), 200)
            await self.stage.kill_all()
            self.expect("the guilty statement in a new fleet", await self.send(databases[0], [crash], token), 403)

    async def a_new_statement_each_time(self):
        async with self.sender(4) as (token, databases):
            for n, (db, how) in enumerate(zip(databases, itertools.cycle(["abort", "overflow", "panic"]))):
                self.expect(
                    "a guilty statement", await self.send(db, [f"SELECT {n}, roost_crash('{how}')"], token), 403
                )
            self.expect("anything of the sender's", await self.send(databases[0], ["SELECT 1"], token), 403)
            self.expect("another sender there", await self.send(databases[0], ["SELECT 1"], self.fleet.admin), 200)

    async def a_reader_primes_every_node_for_a_close(self):
        await self.prime_and_finish(["CREATE TEMP TABLE x(a)", "SELECT roost_crash('close')"], "SELECT 1")

    async def a_reader_primes_every_node_for_a_commit(self):
        await self.prime_and_finish(["BEGIN", "SELECT roost_crash('commit')"], "COMMIT")

    async def prime_and_finish(self, priming, last):
        """One request at a time, so none of them is running when the first node ends."""
        async with self.sender(2, "--read-only") as (token, databases):
            batons = [await self.stage.open_stream(db, priming, token) for db in databases]
            for db, baton in zip(databases, batons):
                await self.send(db, [last], token, baton=baton)

    async def a_database_that_crashes_when_opened(self):
        async with self.sender(4) as (token, (db, other, *_)):
            await self.send(db, ["CREATE TABLE roost_crash_on_open(x)"], token)
            self.expect("the database", await self.send(db, ["SELECT 1"], token), 403)
            self.expect("the database, for another", await self.send(db, ["SELECT 1"], self.fleet.admin), 403)
            self.expect("another database", await self.send(other, ["SELECT 1"], token), 200)
            self.expect("an export", (await self.stage.request("GET", f"/db/{db}/file", token))[0], 200)
            self.expect("a deletion", (await self.stage.request("DELETE", f"/db/{db}", token))[0], 200)
            self.expect("the database once deleted", await self.send(db, ["SELECT 1"], token), 200)
