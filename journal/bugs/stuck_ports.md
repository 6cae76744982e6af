# stuck_ports: a process that was stuck in a hung disk kept its ports from its successor

**Status:** fixed in part. **Kind:** hang. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** A killed node of which one thread lived on still listened on its ports. A node that was given the same ones ended, as they were in use. No real disk was hung.

**Cause.** The kernel closes a table of file descriptors only when the last thread that shares it ends, and a thread that waits for a hung disk cannot be killed. [stuck_predecessor](stuck_predecessor.md) was the same for the cache's lock.

**Fix.** The threads that touch the disk, and the one that writes the log, have tables of their own with no socket in them (`close_range` with `CLOSE_RANGE_UNSHARE`). A crash's report is written there too.
So the ports are free, and callers' connections are closed, as soon as the other threads have ended. Waking a task can write to a descriptor, so one more thread passes the disk's results on.

**Test.** `tests/repro/stuck_ports.py` kills a real node while a tracer holds those threads just before their end. It used to put a Python process in the node's place, and no successor can take a port from that.

**Cost.** One more change of thread for each disk operation, 17 threads from the start, and one `unsafe` call outside the engine.

**Limits.** It needs Linux 5.9. It does not help if the hung disk holds the binary, the swap or the files of keys and certificates, since other threads then wait for it too.

**What failed.** `SO_REUSEPORT` was rejected without being built: the stuck process would get half of all new connections, and two running nodes could share a port unnoticed.

**Attacked.** The kernel may give the process's `SIGTERM` to any thread, as when a frozen node is told to stop and then thawed. The handler writes to a descriptor, which those threads no longer had, so a real node ignored the signal and ran on.
They now block every signal but their own faults (`a_node_stops_whichever_thread_its_signal_falls_on`). By reading: no job of the disk wakes a task, and where a kernel or a sandbox refuses the call, all threads share one table as before.

**The test of what is left.** None. It takes a kernel from before 5.9, or a real disk that hangs under the binary.
