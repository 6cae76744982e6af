# failover_moves_commits_twice: on a narrow link, a database with large recent commits is back too late

**Status:** fixed. **Kind:** hang.

**How it showed.** With a commit of 14 MB in a dead node's log, and a bucket of 1.25 MB/s, the database's next write waited 25 s. Reading the commit takes under 12.

**Cause.** A claim read the commits since the last checkpoint, and wrote them again, into the record or a layer, before it served.

**Fix.** If they are over 1 MB and took over 2 s to read, the claim [borrows](../../docs/design.md#a-takeover) them: its record says where they are, and the next checkpoint writes them.
Every reader of a log goes through `RecoveryLogs::following`, which puts them first, and a released record that still borrowed would not encode. The sweep waits for a borrower.
So does a sealed owner, which used to delete its overflow objects whenever a later epoch had beaten its release. That would have lost commits, and the model has it as a flaw.

**Test.** `a_database_with_a_large_commit_is_back_in_time_if_reading_that_once_allows_it` in the simulator's `large.rs`, and all of `borrowing.rs`. In half of the seeds every claim borrows that can.
The ownership model has borrowing claims, with two terms. With three and the sweep it passed once, in 323 s of a debug build on a busy machine, and is left out of the tests. The seeds seldom keep one from its checkpoint until the sweep, so that wait rests on the model and the scenarios. Of 1,000 new storms 428 had such a claim, and 97 one that borrowed from two logs. None failed, nor did any of 1,000 lasting seeds.

**Cost.** Such a record is of format version 3. Until the checkpoint, a node of an earlier build answers `DAMAGED` for that database and does not sweep the log. The replayed pages stay in memory
until then too, and the sweep may come two minutes later. The commits are still read once, so P5 still needs a link that can do that in about 15 s.

**What failed.**

- *Cap a database's uncheckpointed bytes by the link's speed.* That cannot split one commit, and a cap low enough for 1.25 MB/s would refuse calm writers whenever a link is congested.
- *Acknowledge a large commit only after its checkpoint.* This was built, and the test passed. But with the owner killed 23 or 30 s after the commit was sent, the next write waited 27 and 28 s, just as without it.
- *Make a large commit durable by the checkpoint's swap alone.* The swap of a sealed owner can still land, so the seal would no longer fix what was committed. Not built.
- *Have the owner write a large commit as a layer.* It would change every large commit on every link, and do nothing for many small ones. Not built.
