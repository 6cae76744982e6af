# job_rebuild_leaves_orphans: a job that rebuilt a parent with foreign keys on committed orphans

**Status:** fixed; the last section says how. **Kind:** wrong answer. **Found by** the testers of `05a408a2`, as a lead.

**How it showed.** A script turned foreign keys on, dropped a parent, and gave its name to a table with fewer rows. The shell refuses that. The job exited 0.

**Cause.** A job lets the `DROP` of a rebuild ignore children even after an `ON`, since [Drizzle's migrations need that](job_refuses_drizzle_migration.md). Nothing checked that the new table had their parents.

**Fix.** Before such a rebuild the job counts that table's orphans, and fails if there are more at the script's end. It compares counts so that an older orphan does not stop a migration.

**Test.** `tests/repro/job_rebuild_leaves_orphans.py`, which fails on `76f49bab`.

**Cost.** Two scans of that table's children.

**A regression.** SQLite's check fails with "foreign key mismatch" for a whole table if any of its keys is malformed. So the job was refused if a child had such a key to another table, or if the rebuild was meant to give the parent the unique index that it lacked.
The first count now leaves a malformed key out, and the second takes it for one whose parent is missing (`malformed-keys.patch`). A rebuild that makes a used key malformed therefore still fails. To skip such children would have needed no patch, but would have let their orphans through.
The script has all three cases, and fails on `0629eded`. An owner of an earlier release ignores the pragma, and refuses as before.

**What is left.** As in `0629eded`, the job is refused if a used key to the rebuilt table stays malformed, or is mended and has rows with no parent. To count such rows beforehand too [hid new orphans](job_mended_key_hides_orphans.md).
`job_rebuild_leaves_orphans.py stays` was then expected to fail.

## Rows in place of counts

A count let an orphan that the script mended hide one that it made. The job now notes each older orphan by its table, its rowid and its key's columns, and fails if there is any other at the end.
It does so twice, without malformed keys and with them, so a key may stay malformed. The script has the four new cases, and `stays` now holds.

**Cost.** Four scans of the children in place of two. An older orphan refuses the job if it cannot be recognised afterwards: in a `WITHOUT ROWID` child, in a child with no `INTEGER PRIMARY KEY` that the script rebuilds too, or under a key whose columns it renames.
So does a row with no parent under a key that the script mends. SQLite's check gives no key's value, and a rowid is all that names a row in it.

**The test of what is left.** `tests/repro/older_orphan_refuses_job.py` is expected to fail. Its control gives the child rowids.
