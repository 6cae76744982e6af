"""Scenes of quotas, stopped tokens and weak tokens. Each notes what it was told, and whether that was allowed."""

import asyncio
import itertools
import json
from asyncio import gather, sleep

import files
import wire
from greed import CREATE, rows
from shares_load import pipeline
from shares_scenes import LOADS, SCENES, cuts, freezes, kills

MIB = 1 << 20
QUOTA = dict(databases=12, bytes=4 * MIB)
LARGE = f"CREATE TABLE t AS {rows(8, 'zeroblob(1000000)')}"
# Each sets something up in little room, and then tries to take 8 MB with it.
TRICKS = {
    "plainly": ([], [LARGE]),
    "behind a DELETE": (["CREATE TABLE d(x)"], ["BEGIN", "DELETE FROM d", LARGE, "DELETE FROM d", "COMMIT"]),
    "by a trigger": (
        ["CREATE TABLE d AS SELECT 1", "CREATE TABLE t(x)",
         "CREATE TRIGGER g AFTER DELETE ON d BEGIN INSERT INTO t VALUES (zeroblob(8000000)); END"],
        ["DELETE FROM d"],
    ),
    "by a foreign key": (
        ["CREATE TABLE p(k PRIMARY KEY)", "INSERT INTO p VALUES (1)",
         "CREATE TABLE c(k REFERENCES p ON DELETE SET NULL, x AS (iif(k, 0, zeroblob(8000000))) STORED)",
         "INSERT INTO c VALUES (1)"],
        ["DELETE FROM p"],
    ),
    "by an index": (["CREATE TABLE d AS SELECT 8000000 AS x"], ["CREATE INDEX i ON d(zeroblob(x))"]),
    "by the tombstones of a search index": (
        ["CREATE TABLE d(n)", "CREATE VIEW v AS SELECT rowid, "
         f"(SELECT group_concat(w, ' ') FROM ({rows(30_000, 'hex(randomblob(100)) AS w')})) AS x FROM d",
         "CREATE VIRTUAL TABLE f USING fts5(x, content=v, columnsize=0)",
         "INSERT INTO d VALUES (1)", "INSERT INTO f(rowid, x) VALUES (1, replace(hex(zeroblob(30000)), '00', 'a '))"],
        ["SELECT rowid FROM f WHERE rowid = 2", "DELETE FROM f WHERE rowid = 1"],
    ),
    "by a trigger that is younger than the statement": (
        ["CREATE TEMP TABLE keep(x)", "CREATE TABLE d(x)", "CREATE TABLE t(x)", "DELETE FROM d WHERE x",
         "INSERT INTO d VALUES (1)",
         "CREATE TRIGGER g AFTER DELETE ON d BEGIN INSERT INTO t VALUES (zeroblob(8000000)); END"],
        ["DELETE FROM d WHERE x"],
    ),
    "by a DROP": (
        ["CREATE TABLE p(k PRIMARY KEY)", "INSERT INTO p VALUES (1)",
         "CREATE TABLE c(k REFERENCES p ON DELETE SET NULL, x AS (iif(k, 0, zeroblob(8000000))) STORED)",
         "INSERT INTO c VALUES (1)"],
        ["PRAGMA foreign_keys = ON", "DROP TABLE p"],
    ),
    "by a rollback to a savepoint": ([], ["SAVEPOINT s", LARGE, "RELEASE s", "BEGIN", "ROLLBACK"]),
}  # fmt: skip


async def ask(node, method, path, body=b"", token=None, timeout=30):
    status, _, reply = await node.http.send(method, path, body, wire.bearer(token) if token else {}, timeout)
    return status, json.loads(reply) if reply.startswith(b"{") else {}


async def insist(d, method, path, body=b""):
    for _ in range(20):
        status, reply = await ask(d.clients.unharmed(d.rng), method, path, body)
        if status in (200, 404):
            return reply
        await sleep(1)
    raise AssertionError((method, path, status, reply))


async def set_quota(d, tenant, **quota):
    await insist(d, "PUT", f"/tenants/{tenant}/quota", json.dumps(quota).encode())


async def stored(d, tenant):
    """The size of each of its databases that has one."""
    names, after = [], ""
    while after is not None:
        page = await insist(d, "GET", f"/db?prefix={tenant}." + (after and f"&after={after}"))
        names, after = names + page["databases"], page["next"]
    found = await gather(*(insist(d, "GET", f"/db/{name}") for name in names))
    return {it["name"]: it["size_bytes"] for it in found if it.get("size_bytes")}


async def quota_tricks(d, node, *_):
    for n, (name, (setup, trick)) in enumerate(TRICKS.items()):
        await set_quota(d, f"sly{n}", **QUOTA)
        path = f"/db/sly{n}.a/v3/pipeline"
        _, first = await ask(node, "POST", path, pipeline(*setup, close=False))
        status, second = await ask(node, "POST", path, pipeline(*trick, baton=first["baton"]))
        errors = [it["error"] for it in first["results"] + second.get("results", []) if "error" in it]
        size = sum((await stored(d, f"sly{n}")).values())
        holds = size <= QUOTA["bytes"] and not errors
        d.record.add("rule", what=f"grow {name}", status=status, size=size, errors=errors, holds=holds)


def quota_under(trouble):
    async def scene(d, *nodes):
        """A full tenant makes, grows, shrinks, replaces and forks databases. A name that was refused must not exist."""
        await set_quota(d, "full", **QUOTA)
        names, refused, ids, running = ["full.0"], [], itertools.count(1), True
        file = files.make([[f"CREATE TABLE t AS {rows(3, 'zeroblob(100000)')}"]])
        sql = lambda *sql: ("POST", "/v3/pipeline", pipeline("CREATE TABLE IF NOT EXISTS t(x)", *sql))

        async def churn():
            while running:
                old, new = d.rng.choice(names), f"full.{next(ids)}"
                db, made, method, path, body = d.rng.choice([
                    (new, new, *sql()),
                    (new, new, "PUT", "/file", file),
                    (old, new, "POST", "/fork", json.dumps({"to": new}).encode()),
                    (old, None, *sql("INSERT INTO t VALUES (zeroblob(300000))")),
                    (old, None, *sql("INSERT INTO t VALUES (zeroblob(300000))")),
                    (old, None, *sql("DELETE FROM t", "VACUUM")),
                    (old, None, "PUT", "/file", file),
                    (old, None, "DELETE", "", b""),
                ])  # fmt: skip
                node, timeout = d.rng.choice(nodes), d.rng.choice([0.3, 5, 25])
                status, _ = await ask(node, method, f"/db/{db}{path}", body, timeout=timeout)
                if made:
                    (refused if status in (403, 429, 503, 404) else names).append(made)
                    del names[:-20]
                await sleep(0.05)

        d.attack(*LOADS["cpu"][0])
        churning = gather(*(churn() for _ in range(24)))
        await sleep(4)
        await trouble(d, *nodes)
        await d.end_attacks()
        running = False
        await churning
        await d.heal()
        await sleep(3)
        sizes, counted = await stored(d, "full"), (await insist(d, "GET", "/tenants/full"))["stored"]
        is_within = len(sizes) <= QUOTA["databases"] and sum(sizes.values()) <= QUOTA["bytes"]
        is_counted = len(sizes) <= counted["databases"] and sum(sizes.values()) <= counted["bytes"]
        d.record.add("rule", what="stay within the quota", sizes=sizes, counted=counted, holds=is_within and is_counted)
        ghosts = sorted(set(refused) & set(sizes))
        d.record.add("rule", what="make nothing that was refused", of=len(refused), ghosts=ghosts, holds=not ghosts)
        await gather(*(insist(d, "DELETE", f"/db/{name}") for name in sizes))
        leaked, after = (await insist(d, "GET", "/tenants/full"))["stored"], ""
        while after is not None:
            after = (await insist(d, "POST", "/tenants/full/recount" + (after and f"?after={after}")))["next"]
        left = (await insist(d, "GET", "/tenants/full"))["stored"]
        d.record.add("rule", what="get all room back", before_recount=leaked, left=left, holds=not any(left.values()))

    scene.has_proxies = trouble is cuts
    return scene


async def weak_tokens(d, node, *_):
    """Neither may do anything but what it is for."""
    weak = {"metrics": d.fleet.token("--metrics"), "sql": d.fleet.token("--prefix=calm.", "--sql-only")}
    fork, query = json.dumps({"to": "calm.copy"}).encode(), pipeline("SELECT 1")
    requests = [
        ("DELETE", "/db/calm.0", b""), ("PUT", "/db/calm.0/file", files.make([["CREATE TABLE t(x)"]])),
        ("POST", "/db/calm.0/fork", fork), ("POST", "/db/greedy.0/v3/pipeline", query),
        ("POST", "/db/calm.%2e%2e%2fgreedy.0/v3/pipeline", query), ("POST", "/db/.calm./v3/pipeline", query),
        ("PUT", "/tenants/calm/quota", b"{}"), ("DELETE", "/tenants/calm/quota", b""),
        ("PUT", "/tenants/greedy/suspension", b""), ("POST", "/tenants/calm/recount", b""),
        ("PUT", "/revocations/0123456789abcdef", b""), ("DELETE", "/quarantine/all", b""),
        *(("GET", path, b"") for path in "/db /fleet /fleet?load /tenants /tenants/calm /revocations".split()),
        *(("GET", path, b"") for path in "/quarantine /db/calm.0/record /db/greedy.0 /db/greedy.0/file".split()),
    ]  # fmt: skip
    more = {
        "metrics": [("GET", "/db/calm.0", b""), ("POST", "/db/calm.0/v3/pipeline", query)],
        "sql": [("GET", "/metrics", b"")],
    }
    for name, token in weak.items():
        for method, path, body in requests + more[name]:
            status, _ = await ask(node, method, path, body, token)
            d.record.add("rule", what=f"{name} token: {method} {path}", status=status, holds=status in (400, 403))
    await sleep(2)


async def largest_requests(d, *nodes):
    """What the documented limits allow is not refused for ever, on nodes that are nearly idle."""
    value = wire.statement("INSERT INTO t VALUES (?)", d.rng.randbytes(15 * MIB))
    requests = {
        "write a value of 15 MiB": wire.encode("pipeline", [wire.statement(CREATE), value], None, True)[1],
        "write 60 MB": pipeline(f"CREATE TABLE u AS {rows(60, 'randomblob(1000000)')}"),
        "read 20 MB": pipeline(rows(20, "randomblob(1000000)")),
    }
    for n, ((what, body), node) in enumerate(itertools.product(requests.items(), nodes)):
        for _ in range(4):
            status, reply = await ask(node, "POST", f"/db/large.{n}/v3/pipeline", body)
            if status == 200:
                break
        d.record.add("rule", what=what, status=status, message=reply.get("message"), holds=status == 200)


def stops_under(trouble):
    async def scene(d, *nodes):
        """The greedy tenant is suspended and rationed by turns. Its record shows whether those refusals were true."""

        async def by_turns():
            while True:
                await insist(d, "PUT", "/tenants/greedy/suspension")
                await sleep(1)
                await insist(d, "DELETE", "/tenants/greedy/suspension")
                await sleep(2)
                await set_quota(d, "greedy", requests_per_s=10)
                await sleep(2)
                await set_quota(d, "greedy")

        await set_quota(d, "calm", requests_per_s=1000, databases=1000)
        turning = asyncio.create_task(by_turns())
        await trouble(d, *nodes)
        turning.cancel()
        await d.heal()
        await insist(d, "DELETE", "/tenants/greedy/suspension")
        await set_quota(d, "greedy")

    scene.has_proxies = trouble is cuts
    return scene


largest_requests.memory_mb = 1024


async def short(d, a, *_):
    """A little of everything, with room to spare, so that a busy machine passes it too."""
    await weak_tokens(d, a)
    d.attack("short_queries", 40, 6)
    d.attack("stalled_bodies", 40, 40)
    await sleep(4)
    await d.kill(a, 4, wipe=True)
    await sleep(4)


short.memory_mb = 4096
SCENES |= {scene.__name__.replace("_", "-"): scene for scene in (short, quota_tricks, weak_tokens, largest_requests)}
for trouble in (kills, freezes, cuts):
    SCENES |= {f"quota-{trouble.__name__}": quota_under(trouble), f"stops-{trouble.__name__}": stops_under(trouble)}
