"""A node that was killed with a thread stuck in a hung disk keeps its ports, and a successor that is given the same ones cannot start.

A process stands in for it whose main thread has ended while another lives on, which is how the kernel leaves such a node.
"""
from fleet import *

LINGER = """
import ctypes, socket, sys, threading, time
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
threading.Thread(target=time.sleep, args=[120]).start()
ctypes.CDLL(None).pthread_exit(None)
"""
fleet, port = Fleet(), free_port()
last = subprocess.Popen([sys.executable, "-c", LINGER, str(port)])
try:
    while Path(f"/proc/{last.pid}/stat").read_text().split()[2] != "Z":
        time.sleep(0.05)
    fleet.ports[0] = port
    node = fleet.spawn("n0", ["roost", "serve", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}",
                              "--listen", f"127.0.0.1:{port}", "--peer-listen", f"127.0.0.1:{free_port()}", "--data", fleet.dir / "n0"], KEYS)
    while node.poll() is None and fleet.http(0, "GET", "/ready", timeout=1)[0] != 200:
        time.sleep(0.1)
finally:
    last.kill()
has_started = node.poll() is None
assert has_started or "in use" in (fleet.dir / "n0.log").read_text(), (fleet.dir / "n0.log").read_text()
verdict(has_started, "the successor started" if has_started else "the successor ended, as its port was in use")
