# job_drop_does_not_cascade: a job left orphans where a file deletes them

**Status:** fixed. **Kind:** wrong answer. **Found by** the testers of `76f49bab`, as a lead.

**How it showed.** A script turned foreign keys on, sent an `OFF` inside its transaction, and dropped a parent. The job exited 0 and left the children. Apart from that, a job's `total_changes()` began at 1.

**Cause.** SQLite ignores that `OFF`, but a node heeds it so as to lose no rows. And a job first tried its mark by inserting it.

**Fix.** The job is refused before it touches a database, like any other whose `DROP` cannot be run as written. To cascade would delete rows that its author seems to want kept. The trial now inserts only a row that will fail.

**Test.** `tests/repro/job_drop_does_not_cascade.py`.

**Cost.** Such a script is refused even if the table has no children. A rebuild is not.
