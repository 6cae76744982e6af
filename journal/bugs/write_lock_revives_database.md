# write_lock_revives_database: `BEGIN IMMEDIATE; COMMIT` brought a deleted database back

**Status:** fixed in part. **Kind:** wrong answer. **Found by** an independent tester, as a lead.

**How it showed.** After a deletion, a transaction that took the write lock and wrote nothing made `GET /db/NAME` answer 200 again. A stock client sends just that for a batch of reads in its "write" mode.

**Cause.** A deleted database exists again once it has a page, and SQLite writes a blank first page for any write transaction on an empty file.

**Fix.** If a deleted database's commit holds only that page, with no schema and no stored pragma, the page is left out. The commit keeps its idempotency record.
The page stays if the same request has begun another transaction on top of it and leaves that open, since SQLite has then read it.

**Test.** `a_transaction_that_only_takes_the_write_lock_leaves_a_deleted_database_deleted`. `tests/repro/lock_then_begin_revives_database.py` shows what is left, and is expected to fail.

**Cost.** None.
