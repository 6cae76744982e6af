#!/usr/bin/env python3
"""Audits a real fleet under gray failures: faults that are partial, or that last.

With no arguments it plays two scenes in about a minute, and then shows on doctored records that its
own checks can fail. With patterns, such as 'one-*' or '*', it plays each scene that matches on a
fleet of its own. It needs what run.py needs, and a C compiler.
"""

import argparse
import asyncio
import contextlib
import fnmatch
import multiprocessing
import os
import random
import resource
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import checks
import doctored
import gray_bulk  # noqa: F401 (it adds to SCENES)
import gray_checks
import record
from fleet import die_with_parent, run_folders, watch_machine
from gray_clients import GrayClients
from gray_fleet import GrayFleet
from gray_scenes import SCENES, SETTINGS, SHORT, GrayFaults
from history import History

ROOT = Path(__file__).resolve().parents[2]
CHECKS = checks.CHECKS + gray_checks.CHECKS
EXAMPLES = 2
READ_BACK_S = 90


async def listen(node, log):
    """Notes what the node says of itself."""
    while True:
        for level, text in node.news():
            log.add("line", node=node.name, at=log.now(), level=level, text=text)
        if (await node.http.send("GET", "/ready", timeout=0.5))[0] == 503:
            log.add("unready", node=node.name, at=log.now())
        await asyncio.sleep(0.5)


async def play(scenes, args, data, out):
    settings = SETTINGS | getattr(scenes[0], "settings", {})
    blobs = settings.pop("blobs")
    fleet, log = GrayFleet(args.binaries, data, out, **settings), record.Record()
    driver = GrayFaults(fleet, log, random.Random(args.seed))
    driver.clients = clients = GrayClients(fleet, driver, log, args.seed)
    try:
        await fleet.start()
        watchers = asyncio.gather(watch_machine(fleet, log), *(listen(node, log) for node in fleet.nodes))
        await clients.prepare(blobs)
        clients.start_load()
        await asyncio.sleep(3)
        for scene in scenes:
            await scene(driver, *driver.rng.sample(fleet.nodes, len(fleet.nodes)))
            await driver.heal()
        await clients.settle()
        stopping = asyncio.create_task(clients.stop_load())
        await driver.kill_all(0)
        await stopping
        await driver.heal()
        # The checks name the databases that were not read in time.
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(clients.read_all_back(), READ_BACK_S)
        # Nodes that are stuck could keep a narrow bucket too busy for it to end.
        await asyncio.gather(*(node.stop() for node in fleet.nodes))
        status, output = await fleet.read_bucket("verify", "--quick")
        log.add("verification", status=status, output=output)
        watchers.cancel()
        await asyncio.gather(watchers, return_exceptions=True)
    finally:
        fleet.close()
        log.save(out / "record.json.gz")
    return log.entries


def figures(h):
    longest = lambda waits: max(checks.longest_failover(h, *wait) for wait in waits)
    chores = [(op["db"], start, end) for op, start, end in gray_checks.chores(h)]
    plain = max(end - start for _, start, end in checks.outages(h))
    worst = lambda figure: max(sample[figure] for sample in h.entries["machine"])
    sealed = sum("this term was sealed" in line["text"] for line in h.entries["line"])
    return (
        f"{len(h.acknowledged)} writes, longest gap {plain:.1f} s, or {longest(checks.outages(h)):.1f} s by P5's "
        f"clock, longest chore {longest(chores):.1f} s, {sealed} living terms sealed; "
        f"waits for a core up to {worst('waited'):.2f} s, audit late by {worst('audit_late'):.2f} s"
    )


def audit(job):
    """Plays, checks and reports one run. Returns whether it passed."""
    name, args = job
    out = args.out / f"{name}-{args.seed}"
    with run_folders(out) as data:
        h = History(asyncio.run(play([SCENES[name]] if args.scenes else SHORT, args, data, out)))
    failures = []
    for check in CHECKS:
        found = list(check(h))
        failures += [f"{check.__name__} ({len(found)}): {violation:.400}" for violation in found[:EXAMPLES]]
    if not args.scenes:
        own = [forgery for forgery in doctored.FORGERIES if forgery[1] in gray_checks.CHECKS]
        assert {check for _, check in own} == set(gray_checks.CHECKS), "a check has no forgery"
        doctored.FORGERIES[:] = own
        failures += doctored.missed(h)
    print("\n       ".join([f"{'FAIL' if failures else 'ok  '} {name}: {figures(h)}", *failures]), flush=True)
    return not failures


def audit_or_report(job):
    try:
        return audit(job)
    except Exception as error:
        print(f"FAIL {job[0]} could not be played: {error!r:.400}", flush=True)
        return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenes", nargs="*", metavar="PATTERN")
    parser.add_argument("--list", action="store_true", help="only name the scenes that match")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 3), help="fleets at once")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    parser.add_argument("--out", type=Path, default=ROOT / "out/gray", help="for the records and the nodes' logs")
    args = parser.parse_args()
    names = list(dict.fromkeys(name for pattern in args.scenes for name in fnmatch.filter(SCENES, pattern)))
    if args.scenes and not names:
        parser.error("no scene matches")
    if args.list:
        print(*names or SCENES, sep="\n")
        return True
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    if not names:
        return audit(("short", args))
    with ProcessPoolExecutor(args.jobs, multiprocessing.get_context("fork"), die_with_parent) as pool:
        passed = list(pool.map(audit_or_report, [(name, args) for name in names]))
    print(f"{sum(passed)} of {len(passed)} scenes passed")
    return all(passed)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
