#!/usr/bin/env python3
"""Records what clients see while a real fleet fails under load, and checks it against each promise.

It shares no code with the lab's checker, so that one mistake cannot blind both. It needs Linux,
Python 3.11, and `cargo build --release -p roost -p roost-lab`. The seed fixes the order, victims and
lengths of the faults and each client's choices, but not how the processes interleave.
"""

import argparse
import asyncio
import gc
import os
import random
import resource
import signal
import sys
from collections import Counter
from pathlib import Path

import checks
import crowd_checks
import doctored
import faults
import feature_checks
import feature_forgeries  # noqa: F401 (it adds to doctored.FORGERIES)
import order_checks
import record
from clients import BULKY, BUSY, QUIET, SLEEPY, Clients
from crowds import Crowds
from fleet import Fleet, run_folders, watch_machine
from handovers import Handovers
from history import History
from intruders import Intruders
from large import Large
from migrations import Migrations
from orders import Orders
from sockets import Sockets

ROOT = Path(__file__).resolve().parents[2]
EXAMPLES = 3
CHECKS = checks.CHECKS + feature_checks.CHECKS + order_checks.CHECKS + crowd_checks.CHECKS
assert {check for _, check in doctored.FORGERIES} == set(CHECKS), "a check has no forgery"


def scenes_with_their_own_clients(crowds, handovers, is_short):
    short = [crowds.a_crowd_whose_owner_is_killed, handovers.a_node_seems_dead_while_it_still_trusts_its_proof]
    more = [
        crowds.a_crowd_whose_owner_freezes,
        handovers.a_node_seems_dead_and_is_frozen_for_as_long_as_its_proof_lasts,
        handovers.freezes_that_end_as_the_seal_does,
    ]
    return short if is_short else short + more


async def run(args, data):
    fleet, log = Fleet(args.binaries, data, args.out), record.Record()
    driver = faults.Faults(fleet, log, random.Random(args.seed))
    clients, databases = Clients(fleet, driver, log, args.seed), BUSY + BULKY + QUIET + SLEEPY
    crowds, handovers = Crowds(clients), Handovers(clients)
    keepers = [keeper(clients) for keeper in (Migrations, Large, Orders)] + [crowds]
    try:
        await fleet.start()
        watching = asyncio.create_task(watch_machine(fleet, log))
        await asyncio.gather(*map(clients.create, databases), *(keeper.create() for keeper in keepers))
        for group in (clients, *keepers, Sockets(clients), Intruders(clients)):
            group.start_load()
        await asyncio.sleep(4)
        await driver.play(faults.SHORT if args.short else faults.ALL)
        more_scenes = scenes_with_their_own_clients(crowds, handovers, args.short)
        await driver.play(more_scenes, calm_s=0 if args.short else faults.CALM_S)
        # The last kill too finds the fleet under load.
        stopping = asyncio.create_task(clients.stop_load())
        await driver.kill_all(0)
        await stopping
        await driver.heal()
        await asyncio.gather(*map(clients.read_back, databases), *(keeper.read_back() for keeper in keepers))
        await asyncio.gather(*clients.tasks)
        await clients.stop_load()
        watching.cancel()
    finally:
        fleet.close()
        log.save(args.out / "record.json.gz")
    return log.entries


def print_figures(h):
    """What the run reached. A check proves little about a case that never came up."""
    kind = lambda call: h.ops[call["op"]]["kind"]
    in_doubt = {call["op"] for call in h.calls if call["commits"] and call["status"] in (504, "no reply")}
    in_doubt -= h.acknowledged
    ages = [c["sent"] - h.first_sent(c["op"]) for c in h.calls if c["commits"] and c["status"] == 200]
    sizes = [d["size_bytes"] for d in h.descriptions]
    corrupted = sum(corruption["bytes"] for corruption in h.corruptions)
    gaps = sorted(checks.outages(h), key=lambda gap: gap[1] - gap[2])[:200]
    worst = lambda figure: max(sample[figure] for sample in h.entries["machine"])
    figures = {
        "calls": dict(Counter(call["status"] for call in h.calls)),
        "probes through unharmed nodes": dict(Counter(c["status"] for c in h.calls if kind(c) == "probe")),
        "calls in crowds": dict(Counter(c["status"] for c in h.calls if kind(c) == "crowd")),
        "SQL errors": dict(Counter(error for call in h.calls for error in record.errors(call))),
        "writes acknowledged": len(h.acknowledged),
        "writes left in doubt, and of those applied": (len(in_doubt), sum(bool(h.rows_of[op]) for op in in_doubt)),
        "keys answered 10 s or more after their first use": f"{sum(a >= 10 for a in ages)}, up to {max(ages):.0f} s",
        "calls on sockets": dict(Counter(c["status"] for c in h.calls if kind(c).startswith("socket"))),
        "schema changes": sum(op["kind"] == "migration" for op in map(h.ops.get, h.acknowledged)),
        "orders": dict(sorted(Counter(f"{order['kind']} {order['status']}" for order in h.orders).items())),
        "exports under load": dict(Counter("short" if e["was_short"] else e["status"] for e in h.exports)),
        "intrusions": dict(Counter(intrusion["outcome"] for intrusion in h.intrusions)),
        "epochs that wrote": len({(db, row.epoch) for db, log in h.log.items() for row in log.values()}),
        "found asleep": sum(d["owner"] is None and d["name"] in SLEEPY for d in h.descriptions),
        "cache files corrupted": f"{sum(c['bytes'] > 0 for c in h.corruptions)}, holding {corrupted / 1e6:.0f} MB",
        "largest database": f"{max(sizes) / 1e6:.1f} MB",
        "longest gap in a database's writes": "{} from {:.1f} to {:.1f} s".format(*gaps[0]),
        "longest failover": f"{max(checks.longest_failover(h, *gap) for gap in gaps):.1f} s",
        "highest load average": f"{worst('load'):.0f} on {os.cpu_count()} cores",
        "longest in a second that a thread waited for a core": f"{worst('waited'):.2f} s",
        "latest that the audit itself woke": f"{worst('audit_late'):.2f} s",
    }
    for name, value in figures.items():
        print(f"{name}: {value}")


def judge(entries):
    # The record is millions of objects with no cycles, which the collector would walk again and again.
    gc.disable()
    # A forked forger that turned its pool's SIGTERM into an exception could die holding a lock.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    history, passed = History(entries), True
    print_figures(history)
    for check in CHECKS:
        found = list(check(history))
        print(f"{'FAIL' if found else 'ok  '} {check.__name__}" + f": {len(found)}" * bool(found))
        for violation in found[:EXAMPLES]:
            print(f"       {violation:.700}")
        passed &= not found
    missed = doctored.missed(history)
    print(f"{len(doctored.FORGERIES) - len(missed)} of {len(doctored.FORGERIES)} doctored records were caught")
    for forgery in missed:
        print(f"FAIL {forgery}")
    return passed and not missed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    # Gains time: an early version took 57 s in place of 3 min 45 s (journal/audit.md). Off because it leaves out most scenes. Turn it on for CI or a
    # quick look.
    parser.add_argument("--short", action="store_true", help="six scenes in two minutes, not sixteen in five minutes")
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    parser.add_argument("--out", type=Path, default=ROOT / "out/audit", help="for the record and the nodes' logs")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only check the record of an earlier run")
    args = parser.parse_args()
    if args.check:
        return judge(record.load(args.check))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    args.out /= f"{'short' if args.short else 'full'}-{args.seed}"
    with run_folders(args.out) as data:
        return judge(asyncio.run(run(args, data)))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
