# write_lock_revives_database: `BEGIN IMMEDIATE; COMMIT` brought a deleted database back

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, as a lead.

**How it showed.** After a deletion, a transaction that took the write lock and wrote nothing made `GET /db/NAME` answer 200 again. A stock client sends just that for a batch of reads in its "write" mode.

**Cause.** A deleted database exists again once it has a page, and SQLite writes a blank first page for any write transaction on an empty file.

**Fix.** If a deleted database's commit holds only that page, with no schema and no stored pragma, the engine drops the page as SQLite commits it. To SQLite that is a file which another process has emptied, and it reads the header again when it next takes a lock.
The transaction is then like one that writes nothing to any other database, and keeps its idempotency record.

**What failed.** At first the page was left out when the request was published. That was too late if the same request had begun another transaction on top of it, so `BEGIN IMMEDIATE; COMMIT; BEGIN` still brought the database back.

**Test.** `a_transaction_that_only_takes_the_write_lock_leaves_a_deleted_database_deleted`, and `tests/repro/lock_then_begin_revives_database.py`.

**Cost.** None.
