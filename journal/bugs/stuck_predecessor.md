# stuck_predecessor: a process that was stuck in a hung disk kept its successor from starting

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** A node that is killed while one of its threads is stuck in the kernel keeps its open files, and so its lock. The next node on that directory ended with `another node is using it`.

**Cause.** The lock was taken to mean that its holder was running.

**Fix.** If `/proc` shows no running process with the file open, the successor unlinks it and makes a new one. A late write then goes to the old file.

**Test.** `tests/repro/stuck_predecessor.py`, whose stand-in has lost its main thread and not its lock. No real disk was hung.

**Cost.** A running node that `/proc` does not show, as in another container, no longer keeps a second from starting on its directory. Each has a file of its own.

[stuck_ports](stuck_ports.md) was the same for its ports.

**Attacked.** A second node on a running node's directory was refused. From another PID namespace it started, and both then wrote, exported and imported databases of 16 MB with no wrong answer.
They share only the name of a crash's report, which also goes to the peers and the bucket.
