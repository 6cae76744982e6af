#!/usr/bin/env python3
"""Audits a real fleet in which some tenants take all they can, while nodes fail.

With no arguments it plays one short scene, and then shows on doctored records that its own checks can fail.
With patterns, such as 'memory-*', it plays each scene that matches on a fleet of its own. It needs what gray.py needs.
"""

import argparse
import asyncio
import contextlib
import fnmatch
import os
import random
import resource
import sys
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import checks
import doctored
import gray_checks
import record
import shares_checks
import shares_rules  # noqa: F401 (it adds to SCENES)
from fleet import run_folders, watch_machine
from gray import READ_BACK_S, listen
from gray_fleet import GrayFleet, GrayNode
from greed import process_mib
from history import History
from shares_clients import ShareClients, TenantHttp
from shares_scenes import SCENES, Driver

ROOT = Path(__file__).resolve().parents[2]
CHECKS = [check for check in checks.CHECKS if check is not checks.requests_end_in_three_ways]
CHECKS += [gray_checks.chores_get_done_soon, gray_checks.no_alarm_is_false, *shares_checks.CHECKS]
EXAMPLES = 2
NODES = 3
# A scene's attributes of these names take their place.
SETTINGS = dict(memory_mb=768, has_proxies=False, has_meddler=False, node_flags=[], bucket_flags=[])


class ShareNode(GrayNode):
    """On a machine with cores to spare it has one of its own, so that it can be overloaded and its clients are not."""

    def __init__(self, fleet, index):
        super().__init__(fleet, index)
        self.http = TenantHttp(fleet, self.host, self.port)
        self.core = fleet.cores[index] if fleet.cores else None
        if not fleet.has_proxies:
            # Ours could not carry a flood.
            self.proxy_port = self.peer_port

    async def start(self):
        ours = os.sched_getaffinity(0)
        os.sched_setaffinity(0, ours if self.core is None else [self.core])
        try:
            await super().start()
        finally:
            os.sched_setaffinity(0, ours)

    async def admit_peers(self):
        if self.fleet.has_proxies:
            await super().admit_peers()

    async def stop(self, *how):
        self.fleet.note_memory(self)
        return await super().stop(*how, refuse=self.fleet.has_proxies)


class ShareFleet(GrayFleet):
    def __init__(self, args, data, out, log, scene):
        needs = SimpleNamespace(**SETTINGS | vars(scene))
        self.log, self.has_proxies, self.cores = log, needs.has_proxies, args.cores
        self.memory_mb = args.memory_mb or needs.memory_mb
        super().__init__(
            args.binaries, data, out, is_direct=not needs.has_meddler, node=ShareNode, size=NODES,
            node_flags=["--threads=1", "--disk-mb=64", f"--memory-mb={self.memory_mb}", *needs.node_flags],
            bucket_flags=["--latency=cloud", *needs.bucket_flags],
        )  # fmt: skip
        self.tokens = {}

    def token_of(self, tenant):
        if tenant not in self.tokens:
            self.tokens[tenant] = self.token(f"--prefix={tenant}.", f"--tenant={tenant}")
        return self.tokens[tenant]

    def note_memory(self, node):
        with contextlib.suppress(OSError, TypeError):
            self.log.add("memory", node=node.name, mib=process_mib(node, "VmHWM"), limit=self.memory_mb)


async def play(scene, args, data, out):
    log = record.Record()
    fleet = ShareFleet(args, data, out, log, scene)
    driver = Driver(fleet, log, random.Random(args.seed))
    driver.clients = clients = ShareClients(fleet, driver, log, args.seed)
    try:
        await fleet.start()
        watchers = asyncio.gather(watch_machine(fleet, log), *(listen(node, log) for node in fleet.nodes))
        await clients.prepare()
        clients.start_load()
        await scene(driver, *driver.rng.sample(fleet.nodes, NODES))
        await driver.heal()
        await driver.end_attacks()
        stopping = asyncio.create_task(clients.stop_load())
        await driver.kill_all(0)
        await stopping
        await driver.heal()
        # The checks name the databases that were not read in time.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(clients.read_all_back(), READ_BACK_S)
        await asyncio.gather(*(node.stop() for node in fleet.nodes))
        watchers.cancel()
        await asyncio.gather(watchers, return_exceptions=True)
    finally:
        fleet.close()
        log.save(out / "record.json.gz")
    return log.entries


def figures(h):
    endings = lambda calm: dict(Counter(it["status"] for it in h.calls if shares_checks.is_calm(h, it) == calm))
    probes = [call for call in h.calls if h.ops[call["op"]]["kind"] == "probe" and call["status"] == 200]
    waits = sorted(call["done"] - call["sent"] for call in probes)
    gap = max(end - start for _, start, end in checks.outages(h))
    attacks = {attack["way"]: attack["endings"] for attack in h.entries["attack"]}
    return (
        f"{len(h.acknowledged)} writes; calm {endings(True)}, commits p50 {waits[len(waits) // 2]:.2f} "
        f"p99 {waits[len(waits) * 99 // 100]:.2f} s, longest gap {gap:.1f} s; greedy {endings(False)}; {attacks}; "
        f"{sum('assigning a new home' in line['text'] for line in h.entries['line'])} new homes; "
        f"{max(peak['mib'] for peak in h.entries['memory'])} MiB; "
        f"audit late by {max(sample['audit_late'] for sample in h.entries['machine']):.2f} s"
    )


def audit(name, args):
    """Plays, checks and reports one scene. Returns whether it passed."""
    out = args.out / f"{name}-{args.seed}"
    try:
        with run_folders(out) as data:
            h = History(asyncio.run(play(SCENES[name], args, data, out)))
    except Exception as error:
        print(f"FAIL {name} could not be played: {error!r:.400}", flush=True)
        return False
    failures = []
    for check in CHECKS:
        found = list(check(h))
        examples = found[:: len(found) // EXAMPLES + 1]
        failures += [f"{check.__name__} ({len(found)}): {violation:.450}" for violation in examples]
    if not args.scenes:
        doctored.FORGERIES[:] = [forgery for forgery in doctored.FORGERIES if forgery[1] in shares_checks.CHECKS]
        assert len(doctored.FORGERIES) == len(shares_checks.CHECKS), "a check has no forgery"
        failures += doctored.missed(h)
    print("\n       ".join([f"{'FAIL' if failures else 'ok  '} {name}: {figures(h)}", *failures]), flush=True)
    return not failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenes", nargs="*", metavar="PATTERN")
    parser.add_argument("--list", action="store_true", help="only name the scenes that match")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--memory-mb", type=int, help="of each node, in place of the scene's")
    # Gains nodes whose CPU the clients cannot take. Off because it needs cores to spare. Turn it on when a wait may be the machine's fault. The gain
    # was not measured, and no journal entry covers it.
    parser.add_argument("--pin", action="store_true", help="keep three cores for the nodes, one each")
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    parser.add_argument("--out", type=Path, default=ROOT / "out/shares", help="for the records and the nodes' logs")
    args = parser.parse_args()
    names = list(dict.fromkeys(name for pattern in args.scenes for name in fnmatch.filter(SCENES, pattern)))
    if args.scenes and not names:
        parser.error("no scene matches")
    if args.list:
        print(*names or SCENES, sep="\n")
        return True
    cores = sorted(os.sched_getaffinity(0))
    args.cores = cores[:NODES] if args.pin else []
    os.sched_setaffinity(0, cores[len(args.cores) :])
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    return all([audit(name, args) for name in names or ["short"]])


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
