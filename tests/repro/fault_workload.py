"""Plays one of the lab's fault tests at its full size: `fault_workload.py BINARIES NAME`. Each needs a large machine to itself.

It holds if no promise is broken. A mark on a percentile or on goodput is no promise, and is only printed.
"""
from fleet import *

ROOT = Path(__file__).resolve().parents[2]
PROMISED = ("attempts_overloaded", "healthy_takeovers", "node_rss_mb_max", "spike_recovery_s")
WORKLOADS = {
    "restart": ["tests/faults/restart.toml"],
    "neighbours": ["workloads/neighbours.toml"],
    "too-many": ["tests/faults/too-many.toml"],
    "overload-all": ["tests/faults/overload-all.toml", "--capacity", "1000"],
}


def play(name: str, workload: str, *flags: str, roost: Path = BIN / "roost") -> None:
    with tempfile.TemporaryDirectory(prefix="roost-repro-") as folder:
        command = [BIN / "roost-lab", "run", ROOT / workload, *flags, "--roost", roost, "--out", "out"]
        run = subprocess.run(command, cwd=folder, env=os.environ | {"ROOST": str(BIN / "roost")}, capture_output=True, text=True)
        assert run.returncode in (0, 1) and Path(folder, "out/report.json").exists(), run.stderr
    print(run.stdout)
    lines = run.stdout.splitlines()
    summary = next(line for line in lines if line.startswith(name + " "))
    broken = [line for line in lines if line.startswith("MISSED") and line.split()[1] in PROMISED]
    is_answered = "unanswered 0," in summary or name == "overload-all"
    verdict("violations 0," in summary and is_answered and not broken, "; ".join([summary, *broken]))


if __name__ == "__main__":
    chosen = sys.argv[2] if sys.argv[2:] else "restart"
    play(chosen, *WORKLOADS[chosen])
