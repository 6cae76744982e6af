#!/usr/bin/env python3
"""Finds the most commits a second that one node carries on some cores, to within 5%, and prints it.

    tests/ceilings/find.py target/release/roost-lab target/release/roost tests/ceilings/real-sizes.toml out/five --cores 5

The node gets the first --cores of those that this process may use, and as many threads. The load and the bucket get
the rest. A rate is carried if no attempt fails and the commits' p99 is under --p99-ms. Further arguments go to `roost-lab run`.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "faults"))
from capacity import highest, number


def at_rate(workload: str, rate: int, threads: int) -> str:
    """The workload's one group is given `rate` writes a second, and reads in proportion."""
    head, group = workload.split("[[group]]")
    reads = rate * number("reads_per_s", group) / number("writes_per_s", group)
    for field, value in [("writes_per_s", rate), ("reads_per_s", round(reads))]:
        group = re.sub(rf"^{field} = .*$", f"{field} = {value}", group, flags=re.MULTILINE)
    return head.replace("[fleet]", f"[fleet]\nthreads = {threads}") + "[[group]]" + group


def pinned(cores: list[int], program: Path) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), str(program.resolve())]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    for name in ["lab", "roost", "workload", "out"]:
        parser.add_argument(name, type=Path)
    parser.add_argument("--cores", type=int, required=True)
    parser.add_argument("--p99-ms", type=float, default=250)
    parser.add_argument("--first", type=int, default=10_000, help="the rate to begin with")
    parser.add_argument("--once", action="store_true", help="try only that rate, and exit with 1 unless it is carried")
    args, flags = parser.parse_known_args()

    cores = sorted(os.sched_getaffinity(0))
    if not 0 < args.cores < len(cores):
        parser.error(f"--cores must leave some of the {len(cores)} for the load")
    args.out.mkdir(parents=True, exist_ok=True)
    node = args.out.resolve() / "roost"
    node.write_text(f'#!/bin/sh\nexec {shlex.join(pinned(cores[: args.cores], args.roost))} "$@"\n')
    node.chmod(0o755)

    def is_carried(rate: int) -> bool:
        workload, folder = args.out / f"{rate}.toml", args.out / str(rate)
        workload.write_text(at_rate(args.workload.read_text(), rate, args.cores))
        command = [*pinned(cores[args.cores :], args.lab), "run", workload, f"--out={folder}", f"--roost={node}", *flags]
        run = subprocess.run(command, capture_output=True, text=True)
        if run.returncode not in (0, 1):
            sys.exit(run.stderr)
        report = json.loads((folder / "report.json").read_text())
        if report["violations"]:
            sys.exit(f"the run in {folder} broke a promise")
        failed = sum(count for name, count in report.items() if name.startswith("attempts_"))
        shown = ["commits_per_s", "commit_p50_ms", "commit_p99_ms", "node_cpu_us_per_request", "node_cpu_cores", "generator_lag_p99_ms"]
        print(f"{rate}:", *(f"{name} {report[name] or 0:.5g}," for name in shown), f"{failed} failed attempts", file=sys.stderr)
        return not failed and report["commit_p99_ms"] < args.p99_ms

    if args.once:
        sys.exit(not is_carried(args.first))
    print(highest(is_carried, args.first))


if __name__ == "__main__":
    main()
