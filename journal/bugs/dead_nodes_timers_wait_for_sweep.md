# dead_nodes_timers_wait_for_sweep: a dead node's last timers and changes can be minutes late

**Status:** open. **Kind:** broken promise. **Found by** an independent tester, before format 5 was released.

**How it shows.** A node with 2,000 databases is killed just after timers are set. They come 93 s late on the `s3` bucket and 245 s late on `harsh`, where the manual says half a minute. The feed is as late. Nothing is lost.

**Cause.** Only the sweep tells the index of a dead log's last commits. It settles 16 databases at a time, in the order of their names.

**No fix has been tried.** The sweep could first enter the names that the index lacks.

**Test.** `tests/repro/dead_nodes_timers_wait_for_sweep.py` is expected to fail. It runs only when it is named.
