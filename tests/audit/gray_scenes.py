"""Faults that are partial, or that last. A scene takes the driver and the nodes, in an order drawn from the seed."""

import asyncio
import signal
import time
from asyncio import gather, sleep

import layout
import meddler as m
from faults import LONG_S, Faults, after
from gray_checks import AFTERMATH_S
from meddler import answer

# Well past the 20 s that a failover may take, so that the end of the fault cannot stand in for one.
LASTING_S = 30
SCENES = {}
# With so little cache, blobs are soon read from the bucket. The bucket's only faults are the scene's.
NODE_FLAGS = "--threads=2 --cache-mb=24 --disk-mb=8".split()
SETTINGS = dict(size=3, blobs=4, node_flags=NODE_FLAGS, bucket_flags=["--latency=cloud"])
DENIED = b"<?xml version='1.0'?><Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
SLOW_DOWN = b"<?xml version='1.0'?><Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>"
# What a web server sends with any page that it has on disk.
STATIC = 'etag: "5f3e-1a2b"\r\nlast-modified: Mon, 03 Feb 2025 10:00:00 GMT\r\n'


class GrayFaults(Faults):
    async def meddle(self, nodes, meddling, seconds=LASTING_S, harmless=False, **which):
        """With every node it is a fault of the whole bucket, which excuses any wait unless it is `harmless`."""
        is_whole = len(nodes) == len(self.fleet.nodes)
        kind = "harmless" if harmless else "whole_bucket" if is_whole else "gray"
        rule = m.Rule(meddling, [node.name for node in nodes], **which)
        with self.noted(kind, *nodes) as in_force:
            self.fleet.meddler.rules.append(rule)
            await sleep(seconds)
            self.fleet.meddler.rules.remove(rule)
            in_force(hits=rule.hits)

    async def stutter(self, node, stopped_s, running_s, seconds=LASTING_S):
        with self.noted("freeze", node):
            ends = time.monotonic() + seconds
            while time.monotonic() < ends:
                await node.freeze()
                await sleep(stopped_s)
                node.thaw()
                await sleep(running_s)

    async def slow_disk(self, node, delay_s, seconds=LASTING_S):
        with self.noted("gray", node):
            node.disk_delay.write_text(str(int(delay_s * 1000)))
            await sleep(seconds)
            node.disk_delay.unlink()

    async def between_peers(self, node, fault, seconds=LASTING_S):
        """`fault` takes the node that dialled, the one that it dialled, a size, and an event for its end."""
        is_over = asyncio.Event()
        bound = lambda *piece: fault(*piece, is_over)
        with self.noted("gray", node):
            self.fleet.peer_faults.append(bound)
            await sleep(seconds)
            self.fleet.peer_faults.remove(bound)
            is_over.set()


def scene(play=None, **settings):
    def register(play):
        SCENES[play.__name__.replace("_", "-")] = play
        play.settings = settings
        return play

    return register(play) if play else register


def noise(rng):
    """Any status with any body, before or after the store has been asked."""
    statuses = [301, 304, 400, 401, 403, 404, 405, 408, 409, 411, 412, 413, 416, 429, 500, 501, 502, 503, 504]
    replies = [answer(s, body, late) for s in statuses for body in (m.PAGE, b"", b"{}") for late in (False, True)]
    return m.any_of(rng, m.any_of(rng, *replies), m.any_of(rng, *replies), m.reset, m.cut_reply, m.send_twice)


# Each of these is played on one node, on all of them, and on an heir.
ROUTES = {
    "reads-fail": lambda rng: (answer(502), dict(verbs="GET")),
    "reads-404": lambda rng: (answer(404), dict(verbs="GET LIST")),
    "reads-hang": lambda rng: (m.swallow, dict(verbs="GET")),
    "reads-trickle": lambda rng: (m.trickle_reply, dict(verbs="GET")),
    "reads-cut": lambda rng: (m.cut_reply, dict(verbs="GET LIST")),
    "reads-cut-with-no-length": lambda rng: (m.cut_reply_of_no_length, dict(verbs="GET LIST")),
    "reads-stall-past-1-kb": lambda rng: (m.stall_reply(1400), dict(verbs="GET")),
    "reads-stall-past-32-kb": lambda rng: (m.stall_reply(32 << 10), dict(verbs="GET")),
    "ranges-ignored": lambda rng: (m.ignore_range, dict(verbs="GET")),
    "listings-fail": lambda rng: (answer(403, DENIED), dict(verbs="LIST")),
    "writes-hang-past-1-kb": lambda rng: (m.swallow, dict(verbs="PUT", size=1400)),
    "writes-hang-past-64-kb": lambda rng: (m.swallow, dict(verbs="PUT", size=64 << 10)),
    "writes-refused-past-300-kb": lambda rng: (answer(413), dict(verbs="PUT", size=300_000)),
    "writes-hang-past-1-mb": lambda rng: (m.swallow, dict(verbs="PUT", size=1 << 20)),
    "claims-unanswered": lambda rng: (m.swallow_success, dict(verbs="PUT", keys=layout.RECORDS)),
    "connections-forgotten": lambda rng: (m.forget_connections(), {}),
    "connections-lost-70-percent": lambda rng: (m.lose_connections(rng, 0.7), {}),
    "narrow-60-kb": lambda rng: (m.narrow(60e3), {}),
    "writes-unanswered": lambda rng: (m.swallow_reply, dict(verbs="PUT")),
    "writes-land-and-fail": lambda rng: (answer(504, afterwards=True), dict(verbs="PUT")),
    "writes-412": lambda rng: (answer(412), dict(verbs="PUT")),
    "writes-twice": lambda rng: (m.send_twice, dict(verbs="PUT")),
    "writes-throttled": lambda rng: (answer(503, SLOW_DOWN), dict(verbs="PUT", when=lambda: rng.random() < 0.9)),
    "deletes-denied": lambda rng: (answer(403, DENIED), dict(verbs="DELETE")),
    "all-denied": lambda rng: (answer(403, DENIED), {}),
    "a-page-with-200": lambda rng: (answer(200), {}),
    "a-static-page-with-200": lambda rng: (answer(200, headers=STATIC), {}),
    "nothing-with-200": lambda rng: (answer(200, b""), {}),
    "static-text-with-200": lambda rng: (answer(200, b"Down for maintenance\n", headers=STATIC), {}),
    "reads-cut-and-mended": lambda rng: (m.cut_reply_and_mend_its_length, dict(verbs="GET LIST")),
    "reads-garbled": lambda rng: (m.garble_reply, dict(verbs="GET")),
    "noise": lambda rng: (noise(rng), {}),
    "noise-60-percent": lambda rng: (noise(rng), dict(when=lambda: rng.random() < 0.6)),
    "hangs-80-percent": lambda rng: (m.swallow, dict(when=lambda: rng.random() < 0.8)),
    "hangs-3-s-in-4": lambda rng: (m.swallow, dict(when=m.by_turns(3, 1))),
    "slow-by-1-s": lambda rng: (m.delay(1.1), {}),
    "slow-by-2-s": lambda rng: (m.delay(2, ramp_s=10), {}),
    "slow-by-5-s": lambda rng: (m.delay(5, ramp_s=10), {}),
    "narrow-20-kb": lambda rng: (m.narrow(20e3), {}),
    "narrow-200-kb": lambda rng: (m.narrow(200e3), {}),
} | {
    f"{prefix}-denied": lambda rng, prefix=prefix: (answer(403, DENIED), dict(keys=prefix))
    for prefix in (layout.RECORDS, layout.MARKERS, layout.LAYERS, layout.PACKS, layout.TERMS, layout.LOG, layout.OVERFLOW, layout.MEMBERS)
}


def on_route(name, count):
    async def play(faults, *nodes):
        meddling, which = ROUTES[name](faults.rng)
        await faults.meddle(nodes[:count], meddling, **which)

    return play


def on_an_heir(name):
    """The owner dies, and one of those that would seal it and take its databases has the fault."""

    async def play(faults, owner, heir, *others):
        await gather(on_route(name, 1)(faults, heir), after(1, faults.kill(owner, LASTING_S - 1, wipe=True)))

    return play


def in_bursts(name):
    """Every node's route fails half of the time, while one node after another is killed, sealed and swept."""

    async def play(faults, *nodes):
        meddling, which = ROUTES[name](faults.rng)
        which["when"] = m.by_turns(faults.rng.uniform(0.2, 0.5), 0.6)
        kills = [after(1 + 9 * n, faults.kill(node, 3, wipe=True)) for n, node in enumerate(nodes[:3])]
        await gather(faults.meddle(nodes, meddling, 45, harmless=True, **which), *kills)

    return play


def during_a_seal(name, prefix):
    """Whoever seals the dead owner, takes its databases or sweeps up after it cannot read one kind of object."""

    async def play(faults, owner, *others):
        meddling, _ = ROUTES[name](faults.rng)
        fault = faults.meddle([owner, *others], meddling, 10, verbs="GET LIST", keys=prefix)
        await gather(fault, faults.kill(owner, 14, wipe=True))
        await sleep(15)

    return play


def add(name, play, **settings):
    play.__name__ = name
    scene(play, **settings)


for route in ROUTES:
    add(f"one-{route}", on_route(route, 1))
    add(f"all-{route}", on_route(route, None))
    add(f"heir-{route}", on_an_heir(route), size=4)
for route in """noise reads-404 a-page-with-200 nothing-with-200 static-text-with-200 reads-cut-and-mended
    reads-cut-with-no-length writes-412 writes-twice""".split():
    add(f"bursts-{route}", in_bursts(route), size=4)
for route in ("reads-404", "static-text-with-200", "reads-cut-and-mended", "reads-garbled"):
    for prefix in (layout.LOG, layout.PACKS, layout.RECORDS):
        add(f"seal-{prefix}-{route}", during_a_seal(route, prefix))
for stopped_s, running_s in [(2, 0.03), (1.2, 0.01), (0.9, 0.002), (0.3, 0.001), (3, 1), (4, 2)]:
    add(f"stutter-{stopped_s}-{running_s}", lambda f, a, *_, times=(stopped_s, running_s): f.stutter(a, *times))
for delay_s in (0.1, 0.9, 1000):
    add(f"disk-{delay_s}-s", lambda f, a, *_, delay_s=delay_s: f.slow_disk(a, delay_s))


@scene
async def deletes_are_denied_for_minutes(faults, a, *others):
    kill = after(20, faults.kill(a, 3, wipe=True))
    await gather(faults.meddle([a, *others], answer(403, DENIED), 200, harmless=True, verbs="DELETE"), kill)


@scene
async def a_sick_node_for_minutes(faults, a, *_):
    await faults.meddle([a], answer(403, DENIED), 150, verbs="PUT", keys=layout.RECORDS)


@scene(size=4)
async def two_nodes_with_different_faults(faults, a, b, *_):
    await gather(on_route("reads-fail", 1)(faults, a), on_route("writes-hang-past-1-kb", 1)(faults, b))


@scene(size=4)
async def two_nodes_with_one_fault(faults, *nodes):
    await on_route("entities-denied", 2)(faults, *nodes)


@scene
async def most_nodes_with_one_fault(faults, *nodes):
    await on_route("slow-by-5-s", 2)(faults, *nodes)


@scene(size=4)
async def a_stutter_beside_a_slow_route(faults, a, b, *_):
    await gather(faults.stutter(a, 2, 0.03), on_route("slow-by-5-s", 1)(faults, b))


@scene
async def a_hung_disk_and_failing_reads(faults, a, *_):
    await gather(faults.slow_disk(a, 1000), on_route("reads-fail", 1)(faults, a))


@scene(size=4)
async def an_heir_with_a_hung_disk(faults, owner, heir, *_):
    await gather(faults.slow_disk(heir, 1000), after(1, faults.kill(owner, LASTING_S - 1, wipe=True)))


@scene(size=4)
async def an_heir_that_stutters(faults, owner, heir, *_):
    await gather(faults.stutter(heir, 1.2, 0.01), after(1, faults.kill(owner, LASTING_S - 1, wipe=True)))


@scene
async def a_sick_node_is_restarted(faults, a, *_):
    await gather(on_route("entities-denied", 1)(faults, a), after(2, faults.kill(a, 0, wipe=True)))


@scene
async def a_slow_route_while_nobody_may_delete(faults, a, *others):
    denial = faults.meddle([a, *others], answer(403, DENIED), LASTING_S + 5, harmless=True, verbs="DELETE")
    await gather(denial, after(5, on_route("slow-by-5-s", 1)(faults, a)))


@scene
async def a_slow_route_while_nobody_may_write_packs(faults, a, *others):
    """No seal can end without packs, so P5's clock stands while they are denied. All else must hold."""
    denial = faults.meddle([a, *others], answer(403, DENIED), LASTING_S + 5, verbs="PUT", keys=layout.PACKS)
    await gather(denial, after(5, on_route("slow-by-5-s", 1)(faults, a)))


@scene
async def peers_restart_while_a_node_cannot_list(faults, a, b, c):
    restarts = after(2, faults.kill(b, 0, wipe=True)), after(6, faults.kill(c, 0, wipe=True))
    await gather(on_route("listings-fail", 1)(faults, a), *restarts)


@scene
async def a_gateway_forgets_every_connection(faults, *nodes):
    await faults.meddle(nodes, m.forget_connections(), 45, harmless=True)


@scene
async def a_sick_node_is_drained(faults, a, *_):
    async def drain():
        with faults.noted("drain", a) as in_force:
            in_force(status=await a.stop(signal.SIGTERM))

    await gather(on_route("slow-by-5-s", 1)(faults, a), after(6, drain()))
    await a.start()


@scene(size=2)
async def one_of_two_nodes_is_sick(faults, a, _):
    await on_route("entities-denied", 1)(faults, a)


@scene
async def the_sick_nodes_change_places(faults, *nodes):
    for node in nodes:
        await faults.meddle([node], answer(403, DENIED), 12, keys=layout.RECORDS)
    await sleep(10)


def cannot_dial(node):
    async def fault(caller, _callee, _size, is_over):
        if caller is node:
            await is_over.wait()

    return fault


@scene
async def a_node_cannot_dial(faults, a, *_):
    await faults.between_peers(a, cannot_dial(a))


@scene
async def a_node_cannot_dial_nor_read(faults, a, *_):
    await gather(faults.between_peers(a, cannot_dial(a)), on_route("reads-fail", 1)(faults, a))


@scene
async def large_messages_between_peers_hang(faults, a, *_):
    async def fault(caller, callee, size, is_over):
        if a in (caller, callee) and size > 1400:
            await is_over.wait()

    await faults.between_peers(a, fault)


@scene
async def a_narrow_link_to_peers(faults, a, *_):
    link = m.Link(20e3)

    async def fault(caller, callee, size, _):
        if a in (caller, callee):
            await link.carry(size)

    await faults.between_peers(a, fault)


async def a_short_refusal_of_everyone(faults, *nodes):
    await faults.meddle(nodes, noise(faults.rng), 4)
    await sleep(AFTERMATH_S)


async def one_route_that_fails_in_part(faults, a, *_):
    large_writes_hang = faults.meddle([a], m.swallow, LONG_S, verbs="PUT", size=1400)
    await gather(large_writes_hang, faults.meddle([a], answer(404), LONG_S, verbs="GET"))


SHORT = [a_short_refusal_of_everyone, one_route_that_fails_in_part]
a_short_refusal_of_everyone.settings = dict(blobs=1)
