"""A node that was killed with a thread stuck in a hung disk keeps its lock on the data directory, and its successor refuses to start.

A process stands in for it whose main thread has ended while another lives on, which is how the kernel leaves such a node.
"""
from fleet import *

LINGER = """
import ctypes, fcntl, sys, threading, time
file = open(sys.argv[1], "w")
fcntl.flock(file, fcntl.LOCK_EX)
threading.Thread(target=time.sleep, args=[120]).start()
ctypes.CDLL(None).pthread_exit(None)
"""
fleet = Fleet()
(fleet.dir / "n0").mkdir()
last = subprocess.Popen([sys.executable, "-c", LINGER, fleet.dir / "n0" / "scratch"])
try:
    while Path(f"/proc/{last.pid}/stat").read_text().split()[2] != "Z":
        time.sleep(0.05)
    fleet.start(0, wait=False)
    while fleet.alive() and fleet.http(0, "GET", "/ready")[0] != 200:
        time.sleep(0.1)
    status = fleet.sql(0, "db", "SELECT 1")[0] if fleet.alive() else "no answer, as the node had refused to start"
finally:
    last.kill()
verdict(status == 200, f"the first request to the successor got {status}")
