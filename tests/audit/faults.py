"""Scenes: one fault or a few that overlap. The fleet must heal after each."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
from asyncio import gather, sleep

from fleet import until

# Longer than the 20 s that a failover may take, so that the end of the fault cannot stand in for one.
LONG_S = 22
HEAL_LIMIT_S = 40
CALM_S = 3


class Faults:
    def __init__(self, fleet, record, rng):
        self.fleet, self.record, self.rng = fleet, record, rng
        self.struck = []

    async def play(self, scenes, calm_s=CALM_S):
        corrupting = asyncio.create_task(self.corrupt_caches(random.Random(self.rng.random())))
        for scene in self.rng.sample(scenes, len(scenes)):
            print(f"{self.record.now():6.1f} s  {scene.__name__.replace('_', ' ')}", flush=True)
            await scene(self, *self.rng.sample(self.fleet.nodes, 3))
            await self.heal()
            await sleep(calm_s)
        corrupting.cancel()

    async def heal(self):
        began = self.record.now()
        healed = await until(self.fleet.is_ready, HEAL_LIMIT_S)
        dead = [node.name for node in self.fleet.nodes if node.process.poll() is not None]
        self.record.add("heal", began=began, ended=self.record.now(), healed=healed, dead=dead)
        for node in self.fleet.nodes:
            if node.name in dead:
                print(node.last_words(), flush=True)

    @contextlib.contextmanager
    def noted(self, kind, *nodes):
        """Call the result once the fault certainly holds, and undo the fault only afterwards."""
        now = self.record.now
        entry = self.record.add("fault", kind=kind, nodes=[node.name for node in nodes], began=now())
        self.struck += nodes
        try:
            yield lambda **more: entry.update(in_force=now(), **more)
        finally:
            entry["ended"] = now()
            for node in nodes:
                self.struck.remove(node)

    async def kill(self, node, down_s, wipe):
        with self.noted("kill", node) as in_force:
            await node.stop()
            in_force()
            if wipe:
                node.wipe()
            await sleep(down_s)
        await node.start()

    async def freeze(self, node, seconds):
        with self.noted("freeze", node) as in_force:
            await node.freeze()
            in_force()
            await sleep(seconds)
        node.thaw()

    async def cut_bucket(self, node, seconds):
        with self.noted("cut_bucket", node) as in_force:
            cut = await self.fleet.inject("cut", node)
            in_force()
            await sleep(seconds)
        await self.fleet.control({"lift": cut})

    async def cut_peers(self, node, peers, seconds):
        with self.noted("cut_peers", node) as in_force:
            node.cut_from.update(peers)
            in_force()
            await sleep(seconds)
        node.cut_from.clear()

    async def refuse_peers(self, node, seconds):
        node.refuse_peers()
        await self.cut_peers(node, self.fleet.nodes, seconds)
        await node.admit_peers()

    async def corrupt_caches(self, rng):
        """Runs beside every scene, because a cache holds nothing until its node has been up a while."""
        while True:
            await sleep(rng.uniform(2, 6))
            node = rng.choice(self.fleet.nodes)
            size = await asyncio.to_thread(scribble, node.disk / "scratch")
            self.record.add("corruption", node=node.name, at=self.record.now(), bytes=size)

    async def kill_all(self, down_s):
        with self.noted("kill_all", *self.fleet.nodes) as in_force:
            await gather(*(node.stop() for node in self.fleet.nodes))
            in_force()
            for node in self.fleet.nodes:
                node.wipe()
            await sleep(down_s)
        for node in self.fleet.nodes:
            await node.start()


def scribble(path):
    """Damages every page of a file, and returns its size."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        size = file.seek(0, os.SEEK_END)
        for offset in range(0, size, 4000):
            os.pwrite(file.fileno(), b"audit", offset)
        return size
    return 0


async def after(seconds, fault):
    await sleep(seconds)
    await fault


async def three_kills_that_overlap(faults, a, b, c):
    """The later ones are timed to catch sealers and heirs at work."""
    second, third = faults.rng.uniform(0.2, 1.5), faults.rng.uniform(2, 4.5)
    await gather(
        faults.kill(a, 7, wipe=True),
        after(second, faults.kill(b, 0, wipe=False)),
        after(third, faults.kill(c, 2, wipe=faults.rng.random() < 0.5)),
    )


async def a_machine_vanishes_and_returns_with_an_old_disk(faults, a, *_):
    old = a.disk.with_suffix(".old")
    await asyncio.to_thread(shutil.copytree, a.disk, old)
    await sleep(2)
    with faults.noted("vanish", a) as in_force:
        a.cut_from.update(faults.fleet.nodes)
        await a.stop(refuse=False)
        in_force()
        a.wipe()
        old.rename(a.disk)
        await sleep(LONG_S)
    a.cut_from.clear()
    await a.start()


async def freezes_about_as_long_as_a_takeover(faults, *nodes):
    lengths = [faults.rng.uniform(low, low + 2) for low in (1, 3, 5)]
    await gather(*(after(3 * n, faults.freeze(nodes[n], lengths[n])) for n in range(3)))


async def a_long_freeze(faults, a, *_):
    await faults.freeze(a, LONG_S)


async def a_drain_beside_a_kill(faults, a, b, _):
    async def drain():
        with faults.noted("drain", a) as in_force:
            in_force(status=await a.stop(signal.SIGTERM))
        await a.start()

    await gather(drain(), after(faults.rng.uniform(0, 1.5), faults.kill(b, 2, wipe=True)))


async def a_long_cut_from_the_bucket(faults, a, *_):
    await faults.cut_bucket(a, LONG_S)


async def a_long_cut_from_peers_and_a_broken_link(faults, a, b, c):
    await gather(faults.cut_peers(a, faults.fleet.nodes, LONG_S), faults.cut_peers(b, [c], LONG_S))


async def a_cut_from_everything_while_another_freezes(faults, a, b, _):
    await gather(
        faults.cut_bucket(a, 11),
        faults.cut_peers(a, faults.fleet.nodes, 11),
        after(faults.rng.uniform(1, 4), faults.freeze(b, 6)),
    )


async def the_whole_bucket_stalls(faults, *_):
    with faults.noted("stall", *faults.fleet.nodes) as in_force:
        stall = await faults.fleet.inject("stall")
        in_force()
        await sleep(11)
    await faults.fleet.control({"lift": stall})


async def the_whole_fleet_is_killed(faults, *_):
    await faults.kill_all(1)


async def a_kill_while_the_bucket_misbehaves(faults, a, *_):
    kinds = ["lost_replies", "late_writes", "conflicts"]
    injected = [await faults.fleet.inject({kind: {"fraction": 0.1}}) for kind in kinds]
    await after(2, faults.kill(a, 5, wipe=True))
    for fault in injected:
        await faults.fleet.control({"lift": fault})


SHORT = [
    three_kills_that_overlap,
    a_drain_beside_a_kill,
    a_cut_from_everything_while_another_freezes,
    a_long_freeze,
]
ALL = SHORT + [
    a_machine_vanishes_and_returns_with_an_old_disk,
    freezes_about_as_long_as_a_takeover,
    a_long_cut_from_the_bucket,
    a_long_cut_from_peers_and_a_broken_link,
    the_whole_bucket_stalls,
    the_whole_fleet_is_killed,
    a_kill_while_the_bucket_misbehaves,
]
