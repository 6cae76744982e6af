# job_applies_again: a second run of a job dropped a table that a later job had made

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `DROP TABLE IF EXISTS` left no mark in the first databases, which lacked the table. The same command was run again after the table had been made, and dropped it.

**Cause.** A job is tried read-only until SQLite says that it writes, and SQLite compiles an `IF EXISTS` with nothing to do as a read.

**Fix.** A script with an `IF EXISTS` or an `IF NOT EXISTS` is a write from the start, [unless that is for its own TEMP objects](job_marks_for_temp_table.md). The text can only add a mark, never spare one.

**Test.** `tests/repro/job_applies_again.py`.

**Cost.** None. Databases that an earlier release left unmarked stay so.
