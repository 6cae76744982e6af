# failover_moves_commits_twice: on a narrow link, a database with large recent commits is back too late

**Status:** open. **Kind:** hang.

**How it showed.** With a commit of 14 MB in a dead node's log, and a bucket of 1.25 MB/s, the database's next write waited 25 s. Reading the commit takes under 12.

**Cause.** A claim reads the commits since the last checkpoint, and writes them again, into the record or a layer, before it serves.

**Fix.** None. A database with over 8 MB of commits is checkpointed at once, so the fault must come before that ends. One fix was built, one measured, and three weighed:

- *Cap a database's uncheckpointed bytes by the link's speed.* That cannot split one commit, and gains little for many. With one to eight writers of 1 MB commits, and the owner killed after 20 or 40 s,
  the next write waited 3 to 9 s at 3 and 6 MB/s. At 1.25 MB/s it waited 8 to 23 s, over 20 in one run of four. A cap low enough for that would refuse calm writers whenever a link is congested.
- *Acknowledge a large commit only after its checkpoint.* This was built, and the test passed. But with the owner killed 23 or 30 s after the commit was sent, the next write waited 27 and 28 s, just as without it,
  and the commit's own client had had no answer. It was taken out again.
- *Make a large commit durable by the checkpoint's swap alone,* as an import is. That moves its bytes once, and needs no new format. But the swap of a sealed owner can still land, so the seal would no longer fix what was committed.
- *Let the claim name the dead term's overflow objects.* A record would then depend on two logs. The sweep deletes those objects on the evidence of a later epoch alone, and the inspector, salvage and transfers
  all take a record and one log for the whole state. Missing any of them loses commits without a word, for a gain of a factor of two in the link's speed.
- *Have the owner write a large commit as a layer,* which its successor need only name. That moves nothing, and is the one to build. It needs whole pages where commits have differences, a GC intent before the commit, and a model.

**Test.** `a_database_with_a_large_commit_is_back_in_time_if_reading_that_once_allows_it`, in the simulator's `large.rs`, is expected to fail.
