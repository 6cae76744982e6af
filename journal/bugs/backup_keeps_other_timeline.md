# backup_keeps_other_timeline: a backup exited 0 with abandoned rows in the place of acknowledged ones

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester, on `f8073616`.

**How it showed.** The fleet's prefix was put back from a copy, and a database was written until its `txid` equalled the backup's. The run called it unchanged.

**Cause.** A `txid` stood for a state. A lower one also passed while the database was awake, since a rival run might have read more of the log. Names that only the backup had were never looked at.

**Fix.** Contents are compared: pages, layers, idempotency keys and the stamp. So it holds in every format. If the original is behind, its log is read afresh, which rules out a rival run. If it is still behind, has no such name, or needs a key that the backup has for another layer, the database is `NOT COPIED` and the operator is told to begin a new backup. A sleeper's fingerprint covers the versions of both records.

**Test.** `an_original_that_was_put_back_is_copied_again_or_refused_and_never_called_unchanged`, `a_database_that_only_the_backup_has_is_reported_and_one_that_it_has_lost_is_copied_again`, and the script of this name.

**Cost.** The backup is listed too. A database that was checkpointed but not written is copied again. The first run of this release reads every record.

**What was rejected.** Comparing stamps alone does nothing before format 4. Following the original backwards would destroy the only copy of commits if a record had been put back by accident.

**Its script once failed in CI,** at the `verify` of the copy that it had put back. The script listed only the first 1,000 keys, and format 5's rings make about 1,100. So it left some of the later timeline's objects in place, and `verify` was right.
With that listing, 1 run of 4 failed, with "replaced by an older copy". With the whole listing, none of 201 rounds of stopping, copying, putting back and verifying did. The script now prints what `verify` said.
