"""The bugs that `fault_workload.py` shows, on four cores: a whole fleet's restart is late, and with `overload`, retries keep a fleet down.

Both break P5. The overloaded nodes share one core, and must be back to normal before the run ends, 25 s after the load has fallen.
"""
import sys

from fault_workload import ROOT, play

if "overload" in sys.argv:
    flags = ["--warmup-s", "5", "--duration-s", "50"]
    play("overload-small", "tests/faults/overload-small.toml", *flags, roost=ROOT / "tests/faults/on-one-core")
else:
    play("restart-small", "tests/faults/restart-small.toml")
