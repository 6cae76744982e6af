# second_restore_revives_revoked: a second restore revived tokens that the first had cut off

**Status:** fixed in part. **Kind:** security. **Found by** an independent tester.

**How it showed.** A restored fleet refused a revoked token only by its cut-off time. It was backed up and restored, and after `--accept-earlier-tokens` the token worked.

**Cause.** The backup replaced the cut-off, and the command set it to zero.

**Fix.** `backup/source` keeps the original's cut-off, also through a backup of a backup, and the command goes back only to that. A new field in `settings` would have kept earlier releases' nodes out.

**Test.** `tests/repro/second_restore_revives_revoked.py`.

**Cost.** A few reads in each run of a backup.

**Limits.** A backup by an earlier release has no such record, and an earlier release's command ignores it.

**The test of what is left.** None. The variant `--earlier` of that script failed while `f8073616` made the second backup. It now uses `aa27ec44`, and holds.
