"""What `fault_workload.py` tries, on four cores: a whole fleet's restart must be over in time, and with `overload`, retries must not keep a fleet down.

Both are P5. The overloaded nodes share one core, and must be back to normal before the run ends, 25 s after the load has fallen.
"""
import sys

from fault_workload import ROOT, play

if "overload" in sys.argv:
    flags = ["--warmup-s", "5", "--duration-s", "50"]
    play("overload-small", "tests/faults/overload-small.toml", *flags, roost=ROOT / "tests/faults/on-one-core")
else:
    play("restart-small", "tests/faults/restart-small.toml")
