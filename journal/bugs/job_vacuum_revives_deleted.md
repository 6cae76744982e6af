# job_vacuum_revives_deleted: a `VACUUM` of many databases brought a deleted one back

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A database was deleted after the listing and before its turn. It then existed again, empty.

**Cause.** A lone `VACUUM` makes no mark, and the mark was the check.

**Fix.** See [job_recreates_or_skips](job_recreates_or_skips.md).

**Test.** `tests/repro/job_vacuum_revives_deleted.py`.

**Cost.** None.
