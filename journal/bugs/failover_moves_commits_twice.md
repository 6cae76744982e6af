# failover_moves_commits_twice: on a narrow link, a database with large recent commits is back too late

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** With a commit of 14 MB in a dead node's log, and a bucket of 1.25 MB/s, the database's next write waited 25 s. Reading the commit takes under 12.

**Cause.** A claim read the commits since the last checkpoint, and wrote them again, into the record or a layer, before it served.

**Fix.** If they are over 1 MB and took over 2 s to read, the claim [borrows](../../docs/internals/design.md#a-takeover) them: its record says where they are, and the next checkpoint writes them.
Every reader of a log goes through `RecoveryLogs::following`, which puts them first, and a released record that still borrowed would not encode. The sweep waits for a borrower.
So does a sealed owner, which used to delete its overflow objects whenever a later epoch had beaten its release. That would have lost commits, and the model has it as a flaw.

**Test.** `a_database_with_a_large_commit_is_back_in_time_if_reading_that_once_allows_it` in the simulator's `large.rs`, and all of `borrowing.rs`. In half of the seeds every claim borrows that can.
The ownership model has borrowing claims, with two terms. With three and the sweep it passed once, in 323 s of a debug build on a busy machine, and is left out of the tests. The seeds seldom keep one from its checkpoint until the sweep, so that wait rests on the model and the scenarios. Of 1,000 new storms 428 had such a claim, and 97 one that borrowed from two logs. None failed, nor did any of 1,000 lasting seeds.

**Cost.** Such a record is of format version 3, so a fleet of version 2 must be [upgraded](fleet_version_not_raised.md) before any claim borrows. Until the checkpoint, a node of an earlier build answers `DAMAGED` for that database and does not sweep the log. The replayed pages stay in memory
until then too, and the sweep may come two minutes later. The commits are still read once, so P5 still needs a link that can do that in about 15 s.

**What failed.**

- *Cap a database's uncheckpointed bytes by the link's speed.* That cannot split one commit, and a cap low enough for 1.25 MB/s would refuse calm writers whenever a link is congested.
- *Acknowledge a large commit only after its checkpoint.* This was built, and the test passed. But with the owner killed 23 or 30 s after the commit was sent, the next write waited 27 and 28 s, just as without it.
- *Make a large commit durable by the checkpoint's swap alone.* The swap of a sealed owner can still land, so the seal would no longer fix what was committed. Not built.
- *Have the owner write a large commit as a layer.* It would change every large commit on every link, and do nothing for many small ones. Not built.

**Attacked.** No way to lose a borrowed commit was found. Real nodes of this build and of 19f6f64 were mixed, with reads of overflow objects slowed and the borrower's layers swallowed:

- *The earlier build as the sealed owner,* whose deletion lost to the borrower's claim. It deleted nothing.
- *A rollback,* with the borrower killed. For 200 s two nodes of the earlier build, whose sweep stopped at the record, deleted nothing. They refused a read, a deletion, an import, an export and a fork, each saying to upgrade the node.
  That build's `verify` says that it could not check the database. This build's `verify` and `export --bucket` read all of it.
- *Nodes of the earlier build joining* beside a living borrower. One became the database's home, and so every node answered `DAMAGED`, the borrower too, for as long as the checkpoint was held up.

Each time a node of this build then had every row. But after a rollback the database stays refused until one runs, which [upgrading.md](../../docs/upgrading.md) now says.
The version of `fleet` was not raised, so an earlier build still started on such a bucket, which is [mended](fleet_version_not_raised.md).

In the simulator: checkpoints held up for 500 s, with borrowers that die and claims that land late; seven borrowers on a node of 256 MB; and three on a link of 1.25 MB/s, which were back in 12 s and not 24, and held up no neighbour.
Two scenes are now in `borrowing.rs`: a claim that lands for a wake that fails, and the erasure of a deleted neighbour from a lender's log. The seeds must reach a claim that borrows from two logs.
The scrubber, which only calls the sweep, the fence of every cell, a fork, which shares the export's checkpoint, and the build 6eb8f3a were only read.
