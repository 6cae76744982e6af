"""A scene takes the driver and the nodes, in an order drawn from the seed. Its attacks last until it ends."""

import fnmatch
import functools
import signal
from asyncio import gather, sleep

from faults import after
from gray_scenes import ROUTES, GrayFaults
from shares_clients import CALM, GREEDY
from shares_load import Attack

SCENES = {}
QUIET_S = 20
SHARED = CALM[-1]


class Driver(GrayFaults):
    def __init__(self, *args):
        super().__init__(*args)
        self.attacks = []

    def attack(self, way, clients, databases, tenants=("greedy",), first=0):
        pairs = [(tenants[n % len(tenants)], first + n % databases) for n in range(clients)]
        pairs = [(f"{tenant}.{n}", self.fleet.token_of(tenant)) for tenant, n in pairs]
        self.attacks.append(Attack(way, self.fleet.nodes, pairs))

    def attack_these(self, way, clients, databases, token):
        pairs = [(databases[n % len(databases)], token) for n in range(clients)]
        self.attacks.append(Attack(way, self.fleet.nodes, pairs))

    async def await_line(self, words, limit_s):
        """Returns the node that logs them next."""
        lines, deadline = self.record.entries["line"], self.record.now() + limit_s
        seen = len(lines)
        while self.record.now() < deadline:
            await sleep(0.05)
            if line := next((line for line in lines[seen:] if words in line["text"]), None):
                return next(node for node in self.fleet.nodes if node.name == line["node"])

    async def end_attacks(self):
        while self.attacks:
            attack = self.attacks.pop()
            self.record.add("attack", way=attack.way, endings=await attack.end())


def many(count):
    return [f"greedy{n}" for n in range(count)]


# Each is a list of attacks: a way of `Greedy`, its clients, the databases among which they are divided, and perhaps
# the tenants and the number of the first database. Those from 6 on have no clients that record.
LOADS = {
    "cpu": [("short_queries", 1500, 60), ("hasty_writes", 200, 6)],
    "runaways": [("endless_queries", 600, 200, ["greedy"], 6), ("short_queries", 600, 6)],
    "streams": [("streams", 3000, 100)],
    "sockets": [("sockets", 60, 30)],
    "long-bodies": [("long_bodies", 200, 30)],
    "long-replies": [("long_replies", 200, 30)],
    "memory": [("open_transactions", 150, 150, ["greedy"], 6), ("kept_replies", 12, 6),
               ("blobs", 24, 24, ["greedy"], 200)],
    "readers": [("open_readers", 200, 400, ["greedy"], 6)],
    "creations": [("creations", 1500, 1500)],
    "crowd": [("short_queries", 1500, 100, many(100))],
    "waiters": [("waiting_writers", 600, 600, ["greedy"], 6)],
    "values": [("large_values", 400, 200)],
    "blobs": [("blobs", 60, 60, ["greedy"], 6)],
    "mixed": [("short_queries", 300, 6), ("endless_queries", 40, 40, ["greedy"], 6), ("kept_replies", 6, 6),
              ("open_transactions", 40, 40, ["greedy"], 50), ("long_replies", 30, 30)],
    "frames": [("stalled_frames", 300, 300, ["greedy"], 6)],
    "bursts": [("bursts", 48, 24, ["greedy"], 6)],
    "used-connections": [("used_connections", 6000, 100, ["greedy"], 6)],
    "long-heads": [("stalled_behind_long_heads", 6000, 100, ["greedy"], 6)],
    "heads": [("stalled_heads", 6000, 1)],
    "http2": [("stalled_streams", 4, 1, ["greedy"], 6)],
    "imports": [("stalled_imports", 40, 40, ["greedy"], 6)],
    "exports": [("stalled_exports", 96, 6, ["greedy"], 6)],
    "forks": [("forks", 120, 6, ["greedy"], 6)],
}


async def quiet(d, *_):
    await sleep(QUIET_S)


async def kills(d, a, b, _):
    await d.kill(a, 8, wipe=True)
    await after(8, d.kill(b, 22, wipe=False))


async def freezes(d, a, b, c):
    await d.freeze(a, 3)
    await after(3, d.freeze(b, 23))
    await after(4, d.stutter(c, 0.7, 0.3, 6))


async def cuts(d, a, b, _):
    await d.cut_bucket(a, 23)
    await after(5, d.cut_peers(b, d.fleet.nodes, 23))


async def drains(d, *nodes):
    for node in nodes[:2]:
        with d.noted("drain", node) as in_force:
            in_force(status=await node.stop(signal.SIGTERM))
        await node.start()
        await sleep(8)


async def at_random(d, *nodes):
    """For two minutes, one or two at a time, and each about as long as a seal or a move."""

    async def strike(node):
        fault = d.rng.choice([d.freeze, d.cut_bucket, functools.partial(d.kill, wipe=True)])
        await sleep(d.rng.uniform(0, 3))
        await fault(node, d.rng.uniform(0.5, 7))

    ends = d.record.now() + 120
    while d.record.now() < ends:
        await gather(*map(strike, d.rng.sample(nodes, d.rng.choice([1, 1, 2]))))
        await d.heal()
        await sleep(d.rng.uniform(0, 6))


async def slow_bucket(d, a, *_):
    with d.noted("whole_bucket", *d.fleet.nodes):
        injected = [await d.fleet.inject({kind: {"fraction": 0.1}}) for kind in ("lost_replies", "late_writes")]
        await sleep(10)
        injected.append(await d.fleet.inject("stall"))
        await sleep(6)
        for fault in injected:
            await d.fleet.control({"lift": fault})
    await after(3, d.slow_disk(a, 0.5, 15))


def on_one_route(name):
    """One node's route to the bucket fails in part. Its overload must not pass for an excuse."""

    async def trouble(d, a, *_):
        meddling, which = ROUTES[name](d.rng)
        await d.meddle([a], meddling, **which)

    trouble.__name__, trouble.has_meddler = name, True
    return trouble


async def stutter(d, a, *_):
    await d.stutter(a, 0.9, 0.002)


GRAY = ["slow-by-2-s", "hangs-80-percent", "entities-denied", "writes-hang-past-64-kb", "writes-throttled"]


def under(load, trouble):
    async def scene(d, *nodes):
        for attack in load:
            d.attack(*attack)
        await sleep(6)
        await trouble(d, *nodes)

    scene.has_proxies, scene.has_meddler = trouble is cuts, hasattr(trouble, "has_meddler")
    return scene


for name, load in LOADS.items():
    for trouble in (quiet, kills, freezes, cuts, drains, at_random, slow_bucket, stutter, *map(on_one_route, GRAY)):
        SCENES[f"{name}-{trouble.__name__.replace('_', '-')}"] = under(load, trouble)


def needs(pattern, **settings):
    for name in fnmatch.filter(SCENES, pattern):
        vars(SCENES[name]).update(settings)


# With less memory, that runs out first.
for load in ("waiters", "bursts", "exports", "forks", "values"):
    needs(f"{load}-*", memory_mb=8192)
needs("creations-*", node_flags=["--bucket-writes-per-s=200"], bucket_flags=["--writes-per-s=200"])
needs("blobs-*", bucket_flags=["--total-mb-s=20"])


def hoarders(count, way, clients):
    async def scene(d, *_):
        """Each takes most of what those before it have left."""
        for tenant in many(count):
            d.attack(way, clients, clients, [tenant])
            await sleep(6)
        await sleep(10)

    return scene


for count in (1, 2, 4):
    SCENES[f"hoarded-bodies-{count}"] = hoarders(count, "stalled_bodies", 900)
    SCENES[f"hoarded-replies-{count}"] = hoarders(count, "kept_replies", 90)


def hot_spot(trouble):
    async def scene(d, *nodes):
        """The recorded databases of one node become hot, and the trouble comes as they are being moved."""
        owners = dict(zip(GREEDY, await gather(*map(d.clients.owner, GREEDY))))
        hot = max(nodes, key=list(owners.values()).count)
        d.attack_these("short_queries", 12, [db for db in GREEDY if owners[db] is hot], d.fleet.token_of("greedy"))
        source = await d.await_line("assigning a new home", 25)
        d.record.add("rule", what="move a hot database", holds=source is not None)
        await sleep(d.rng.uniform(0, 1))
        await trouble(d, hot, [node for node in nodes if node is not hot])
        await sleep(8)

    scene.has_proxies = True
    return scene


SCENES |= {
    "moves-quiet": hot_spot(lambda d, hot, others: sleep(15)),
    "moves-kill-source": hot_spot(lambda d, hot, others: d.kill(hot, 5, wipe=True)),
    "moves-kill-target": hot_spot(lambda d, hot, others: d.kill(others[0], 22, wipe=True)),
    "moves-freeze-source": hot_spot(lambda d, hot, others: d.freeze(hot, 7)),
    "moves-freeze-targets": hot_spot(lambda d, hot, others: gather(*(d.freeze(node, 2.5) for node in others))),
    "moves-cut-link": hot_spot(lambda d, hot, others: d.cut_peers(hot, others[:1], 22)),
    "moves-cut-target": hot_spot(lambda d, hot, others: d.cut_bucket(others[0], 22)),
}


def guest(way, clients, *flags):
    async def scene(d, *_):
        """Another tenant has a token for one of the calm tenant's databases. The rest of them must not suffer."""
        d.attack_these(way, clients, [SHARED], d.fleet.token(f"--db={SHARED}", "--tenant=guest", *flags))
        await sleep(QUIET_S)

    return scene


SCENES |= {
    "guest-runaways": guest("endless_queries", 200, "--read-only"),
    "guest-kept-replies": guest("kept_replies", 16, "--sql-only"),
}
