# restart_claims_late: after a whole fleet's restart, claims begin a second later than they did, and a few databases miss the 20 s

**Status:** open. **Kind:** broken promise (P5).

**How it showed.** In `tests/faults/restart.toml`, 12 to 24 of 60,000 databases were late by up to 1.3 s, in three runs of three. None was at `9353c57`.
In the sixth second after the kill the bucket took 514 claims, against 3,107. By the eleventh it was 1,900 behind, which is 0.55 s of its limit.

**Cause.** One was found by reading. Seals end over about a second, and while the bucket's own burst is full, whatever it could have taken is lost for good. At `9353c57` a node's pace for claims had
risen above its share before its seal ended, and the log was not counted in it. With the one token bucket that replaced it, a new process begins at exactly its share, and since `99936b3` saves up only a quarter of a second.
That was meant for reads, which compete with the seals' reads. It also applied to writes, which cannot begin before the seal is over.

The figures suggest that seals also end up to half a second later. That was not traced. Since `9353c57` a node has come to wait for the review of the bucket's settings before it answers peers, and to make trials before it joins.

**Fix.** A new process may save up a whole second of writes. That gives 0.75 s more of the limit in the second in which the seals end, of which only what the bucket was leaving unused is a gain.
**That was not enough.** At full size, in turns on one quiet machine, `b536d18` had 1, 3 and 0 late databases, and `4bfba86` had 3, 0 and 0. Those that we read were first asked for a write 17 s after the kill, and waited just over 3 s for it.
A seal takes 2.05 s there, of which 1.85 s is the wait for the read lease. Claims that began during that wait, and answered nothing until it was over, might win that time. We have not tried it.

**Test.** `the_first_nodes_of_a_restart_to_end_their_seals_use_the_writes_that_the_others_cannot_yet`, in `protocol`. It tests the mechanism, and not the 20 s. Those are `tests/repro/fault_workload.py`, which is listed as open and fails only in some runs.

**Cost.** None seen.

**What failed.** A tenth of the size passes before and after, since `--scale` leaves the bucket's limits as they are.
