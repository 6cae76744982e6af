#!/usr/bin/env python3
"""Says where the time of a run went, on each machine and in each step of a request.

    phases.py machine START END >N.machine    on every machine; the timed part's Unix times
    phases.py sum START END N.machine... N.log...

A node logs a sample of its requests' steps if it has ROOST_LOG=info,requests=trace.
"""

import json
import os
import re
import socket
import sys
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
STEPS = ["admit", "wake", "turn", "run", "gate"]
SERVED = re.compile(r"(\S+Z) .*served database=([a-z]+)\S* committed=(\w+) cpu_us=(\d+) ms=(\S+)")
Counts = dict[str, float]


def counts() -> Counts:
    """Core-seconds by state and by program, and bytes and seconds by device, since the machine started."""
    tick = os.sysconf("SC_CLK_TCK")
    found: Counts = defaultdict(float)
    for state, ticks in zip(STATES, Path("/proc/stat").read_text().split()[1:]):
        found[f"cores {state}"] = int(ticks) / tick
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        found[f"cores of {name.partition('/')[0]}"] += sum(map(int, rest.split()[11:13])) / tick
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.split()
        found[f"MB/s in {name[:-1]}"], found[f"MB/s out {name[:-1]}"] = int(fields[0]) / 1e6, int(fields[8]) / 1e6
    for line in Path("/proc/diskstats").read_text().splitlines():
        _, _, name, *fields = line.split()
        found[f"MB/s read {name}"], found[f"MB/s written {name}"] = int(fields[2]) * 512e-6, int(fields[6]) * 512e-6
        found[f"busy {name}"] = int(fields[9]) / 1e3
    return found


def watch_machine(start: float, end: float) -> None:
    time.sleep(max(0, start - time.time()))
    before = counts()
    time.sleep(end - time.time())
    rates = {name: (count - before[name]) / (end - start) for name, count in counts().items()}
    json.dump({"host": socket.gethostname(), **{name: rate for name, rate in rates.items() if rate >= 0.005}}, sys.stdout)


def quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))]


def row(name: str, *cells: object) -> None:
    print(f"| {name} | " + " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells) + " |")


def spread(name: str, by_machine: Counts) -> None:
    values = list(by_machine.values())
    row(name, quantile(values, 0.5), quantile(values, 0.9), max(values), max(by_machine, key=by_machine.__getitem__))


def sum_machines(files: list[Path]) -> None:
    machines = {file.stem: json.loads(file.read_text()) for file in files}
    row(f"{len(machines)} machines", "median", "90%", "most", "on")
    for name in sorted({name for machine in machines.values() for name in machine} - {"host"}):
        rates = {host: float(machine.get(name, 0)) for host, machine in machines.items()}
        if max(rates.values()) >= 0.05:
            spread(name, rates)


def sum_requests(files: list[Path], start: float, end: float) -> None:
    kinds: dict[str, list[tuple[str, str, Counts]]] = defaultdict(list)
    for file in files:
        for at, group, committed, cpu_us, steps in SERVED.findall(file.read_text(errors="replace")):
            if start <= datetime.fromisoformat(at).timestamp() < end:
                took = {step: float(ms) for step, ms in re.findall(r"(\w+):([\d.]+)", steps)}
                took |= {"all": sum(took.values()), "cpu": int(cpu_us) / 1e3}
                kinds["commits" if committed == "true" else "others"].append((file.stem, group, defaultdict(float, took)))
    columns = ["all", *STEPS, "cpu"]
    for kind, requests in kinds.items():
        print()
        row(f"{len(requests)} {kind} at their owners, ms", *columns)
        for name, fraction in [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999)]:
            row(f"{name} of each", *(quantile([took[it] for *_, took in requests], fraction) for it in columns))
        p99 = quantile([took["all"] for *_, took in requests], 0.99)
        slowest = [request for request in requests if request[2]["all"] >= p99]
        for name, some in [("mean", requests), ("mean of the slowest 1%", slowest)]:
            row(name, *(sum(took[it] for *_, took in some) / len(some) for it in columns))
        for index, what in enumerate(["node", "group"]):
            parts = {name: sum(it[index] == name for it in slowest) / len(slowest) for name in {it[index] for it in slowest}}
            print(f"The slowest 1% by {what}:", ", ".join(f"{it} {parts[it]:.0%}" for it in sorted(parts, key=parts.__getitem__)[::-1][:5]))
        row("over the nodes", "median", "90%", "most", "on")
        by_node = {file.stem: [took for node, _, took in requests if node == file.stem] for file in files}
        for step, fraction in [("all", 0.5), ("all", 0.99), *((step, 0.99) for step in STEPS)]:
            waits = {node: quantile([took[step] for took in some], fraction) for node, some in by_node.items() if some}
            spread(f"p{fraction * 100:.0f} of {step}", waits)


def main() -> None:
    command, start, end, *names = sys.argv[1:]
    if command == "machine":
        return watch_machine(float(start), float(end))
    files = list(map(Path, names))
    sum_machines([file for file in files if file.suffix == ".machine"])
    sum_requests([file for file in files if file.suffix == ".log"], float(start), float(end))


if __name__ == "__main__":
    main()
