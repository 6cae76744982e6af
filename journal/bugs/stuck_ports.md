# stuck_ports: a process that is stuck in a hung disk keeps its ports from its successor

**Status:** open. **Kind:** hang.

**How it showed.** A stand-in for a killed node, whose main thread had ended while another lived on, still listened on its port. A node that was given the same port ended, as it was in use. No real disk was hung.

**Cause.** The kernel closes a process's sockets only when its last thread ends, and a thread that waits for a hung disk cannot be killed. [stuck_predecessor](stuck_predecessor.md) was the same for the cache's lock.

**Fix.** None. Nothing can take a port from that process. Give the successor other ports, or a new container.

**Test.** `tests/repro/stuck_ports.py` is expected to fail.
