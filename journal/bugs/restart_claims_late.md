# restart_claims_late: after a whole fleet's restart, claims begin a second later than they did, and a few databases miss the 20 s

**Status:** open. **Kind:** broken promise (P5).

**How it showed.** In `tests/faults/restart.toml`, 12 to 24 of 60,000 databases were late by up to 1.3 s, in three runs of three. None was at `9353c57`.
In the sixth second after the kill the bucket took 514 claims, against 3,107. By the eleventh it was 1,900 behind, which is 0.55 s of its limit.

**Cause.** One was found by reading. Seals end over about a second, and while the bucket's own burst is full, whatever it could have taken is lost for good. At `9353c57` a node's pace for claims had
risen above its share before its seal ended, and the log was not counted in it. With the one token bucket that replaced it, a new process begins at exactly its share, and since `99936b3` saves up only a quarter of a second.
That was meant for reads, which compete with the seals' reads. It also applied to writes, which cannot begin before the seal is over.

The figures suggest that seals also end up to half a second later. That was not traced. Since `9353c57` a node has come to wait for the review of the bucket's settings before it answers peers, and to make trials before it joins.

**Fix.** A new process may save up a whole second of writes. That gives 0.75 s more of the limit in the second in which the seals end, of which only what the bucket was leaving unused is a gain.
**It has not been run at full size,** so the bug stays open until it has. If it still fails, compare the `sealed` lines, which time each step, with those of `9353c57`.

**Test.** `the_first_nodes_of_a_restart_to_end_their_seals_use_the_writes_that_the_others_cannot_yet`, in `protocol`. It tests the mechanism, and not the 20 s.

**Cost.** None seen.

**What failed.** A tenth of the size passes before and after, since `--scale` leaves the bucket's limits as they are.
