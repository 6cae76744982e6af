#!/usr/bin/env python3
"""Finds the capacity of a workload with [overload], on this machine and this build, and prints it.

    tests/faults/capacity.py target/release/roost-lab tests/faults/overload-all.toml out/capacity

The capacity is the highest steady rate of commits, to within 5%, at which the fleet is unharmed: it refuses
nothing, no attempt times out, and every p99 is under a second. Further arguments go to `roost-lab run`.
"""

import json
import re
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

PRECISION = 1.05
FIRST_STEP = 1.3
P99_LIMIT_MS = 1_000


def number(field, text):
    return float(re.search(rf"^{field} = ([\d_.]+)$", text, re.MULTILINE)[1])


def is_unharmed(lab, workload, out, flags, rate):
    # An overload's usual load is 3 / factor of its capacity. A run that ends as the spike would begin has only that.
    text = Path(workload).read_text()
    steady = [f"--capacity={rate * number('factor', text) / 3}", f"--duration-s={number('at_s', text)}"]
    folder = Path(out, str(rate))
    run = subprocess.run([lab, "run", workload, f"--out={folder}", "--ignore-marks", *steady, *flags], capture_output=True, text=True)
    if run.returncode not in (0, 1):
        sys.exit(run.stderr)
    report = json.loads((folder / "report.json").read_text())
    if report["violations"] or report["troubles"]:
        sys.exit(f"the run in {folder} broke a promise or had trouble")
    p99_ms = max(report["worst_group_commit_p99_ms"], report["read_p99_ms"] or 0)
    failed = sum(count for name, count in report.items() if name.startswith("attempts_"))
    print(f"{rate} a second: p99 {p99_ms:.6g} ms, {failed} failed attempts", file=sys.stderr)
    return p99_ms < P99_LIMIT_MS and not failed


def highest(is_carried: Callable[[int], bool], rate: int) -> int:
    unharmed = harmed = None
    while not (unharmed and harmed and harmed <= max(unharmed * PRECISION, unharmed + 1)):
        if is_carried(rate):
            unharmed = rate
        else:
            harmed = rate
        if unharmed and harmed:
            rate = round((unharmed + harmed) / 2)
        else:
            rate = int(rate * FIRST_STEP + 1 if unharmed else rate / FIRST_STEP)
        if rate == 0:
            sys.exit("the fleet is harmed at any rate")
    return unharmed


def main(lab, workload, out, *flags):
    first = round(number("capacity_per_s", Path(workload).read_text()))
    print(highest(lambda rate: is_unharmed(lab, workload, out, flags, rate), first))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 3 else __doc__)
