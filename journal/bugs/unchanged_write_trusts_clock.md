# unchanged_write_trusts_clock: a replaced owner acknowledged a write that changed nothing there

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** After a hidden pause, a keyless `UPDATE` set a row to the value that the stale owner already had. It was acknowledged, and the successor's value stayed.

**Cause.** Such a write makes no commit, so it passed the gate as a read, on the lease.

**Fix.** It waits for a [witness](../witnessed-reads.md), even if reads are quick. It still takes no txid.

**Test.** `tests/repro/unchanged_write_trusts_clock.py`. With quick reads, `a_statement_that_changes_nothing_waits_for_the_log_but_commits_only_if_it_has_a_key`.

**Cost.** A `CREATE TABLE IF NOT EXISTS` that finds its table takes a round trip to the bucket.
