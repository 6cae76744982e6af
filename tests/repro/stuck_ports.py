"""A node that was killed with a thread stuck in a hung disk keeps its ports, and a successor that is given the same ones cannot start.

A real node is killed, and a tracer holds its threads for the disk and for the log just before they end, with their files open.
That is how the kernel leaves a thread that waits for a hung disk.
"""
import ctypes
from fleet import *

PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 0x4206, 0x40
fleet, ports = Fleet(), (free_port(), free_port())
fleet.ports[0] = ports[0]


def start():
    node = fleet.spawn("n0", ["roost", "serve", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}",
                              "--listen", f"127.0.0.1:{ports[0]}", "--peer-listen", f"127.0.0.1:{ports[1]}", "--data", fleet.dir / "n0"], KEYS)
    while node.poll() is None and fleet.http(0, "GET", "/ready", timeout=1)[0] != 200:
        time.sleep(0.1)
    return node


last = start()
assert last.poll() is None and fleet.sql(0, "db", "CREATE TABLE t(x)")[0] == 200
threads = Path(f"/proc/{last.pid}/task")
named = {(thread / "comm").read_text().strip(): thread.name for thread in threads.iterdir()}
stuck = {named["disk"], named["stderr"]}
# Threads are let go when their tracer ends, and only an ancestor of theirs may be allowed to trace them.
is_held, let_go = threading.Event(), threading.Event()


def hold():
    if not any(ctypes.CDLL(None).ptrace(PTRACE_SEIZE, int(thread), None, ctypes.c_void_p(PTRACE_O_TRACEEXIT)) for thread in stuck):
        is_held.set()
        let_go.wait()


threading.Thread(target=hold, daemon=True).start()
try:
    assert is_held.wait(10), "this machine does not let a process trace its child"
    last.kill()
    while {thread.name for thread in threads.iterdir()} != stuck | {str(last.pid)}:
        time.sleep(0.05)
    has_started = start().poll() is None
    files = [file.resolve().name for file in (threads / named["disk"] / "fd").iterdir()]
    assert any(file.startswith("scratch") for file in files), "the thread was not held"
    has_served = has_started and fleet.sql(0, "db", "SELECT * FROM t")[0] == 200
finally:
    let_go.set()
assert has_started or "in use" in (fleet.dir / "n0.log").read_text(), (fleet.dir / "n0.log").read_text()
verdict(has_served, "the successor started" if has_started else "the successor ended, as its port was in use")
