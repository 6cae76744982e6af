# job_rebuild_leaves_orphans: a job that rebuilt a parent with foreign keys on committed orphans

**Status:** fixed, but a needless refusal is left. **Kind:** wrong answer. **Found by** the testers of `05a408a2`, as a lead.

**How it showed.** A script turned foreign keys on, dropped a parent, and gave its name to a table with fewer rows. The shell refuses that. The job exited 0.

**Cause.** A job lets the `DROP` of a rebuild ignore children even after an `ON`, since [Drizzle's migrations need that](job_refuses_drizzle_migration.md). Nothing checked that the new table had their parents.

**Fix.** Before such a rebuild the job counts that table's orphans, and fails if there are more at the script's end. It compares counts so that an older orphan does not stop a migration.

**Test.** `tests/repro/job_rebuild_leaves_orphans.py`, which fails on `76f49bab`.

**Cost.** Two scans of that table's children.

**A regression.** SQLite's check fails with "foreign key mismatch" for a whole table if any of its keys is malformed. So the job was refused if a child had such a key to another table, or if the rebuild was meant to give the parent the unique index that it lacked.
The first count now leaves a malformed key out, and the second takes it for one whose parent is missing (`malformed-keys.patch`). A rebuild that makes a used key malformed therefore still fails. To skip such children would have needed no patch, but would have let their orphans through.
The script has all three cases, and fails on `0629eded`. An owner of an earlier release ignores the pragma, and refuses as before.

**What is left.** As in `0629eded`, the job is refused if a used key to the rebuilt table stays malformed, or is mended and has rows with no parent. To count such rows beforehand too [hid new orphans](job_mended_key_hides_orphans.md).
`job_rebuild_leaves_orphans.py stays` is expected to fail.
