# failover_moves_commits_twice: on a narrow link, a database with large recent commits is back too late

**Status:** open. **Kind:** hang.

**How it showed.** With a commit of 14 MB in a dead node's log, and a bucket of 1.25 MB/s, the database's next write waited 25 s. Reading the commit takes under 12.

**Cause.** A claim reads the commits since the last checkpoint, and writes them again, into the record or a layer, before it serves.

**Fix.** None has been tried. The claim could leave them where they are, and a database's uncheckpointed bytes could be capped by the link's speed.

**Test.** `a_database_with_a_large_commit_is_back_in_time_if_reading_that_once_allows_it`, in the simulator's `large.rs`, is expected to fail.
