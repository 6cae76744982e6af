"""A file of keys that f8073616 takes stops a node of this release: a label such as `BACKEND KEY` above a key is taken for a misspelt END line.
With --control the label is `Backend key`."""
import subprocess, sys, time
from fleet import BIN, Fleet, verdict

fleet = Fleet()
subprocess.run([BIN / "roost", "token", "keygen"], cwd=fleet.dir, check=True, capture_output=True, env={})
keys = fleet.dir / "roost.pub"
keys.write_text(("Backend key\n" if "--control" in sys.argv else "BACKEND KEY\n") + keys.read_text())
fleet.start(0, "--keys", keys, wait=False)
while fleet.alive() and fleet.http(0, "GET", "/ready")[0] != 200:
    time.sleep(0.1)
verdict(bool(fleet.alive()), "the node serves" if fleet.alive() else (fleet.dir / "n0.log").read_text().strip()[-130:])
