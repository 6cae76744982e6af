# job_marks_for_temp_table: a report with a TEMP view printed rows only once

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `roost sql --prefix P "CREATE TEMP VIEW v AS ...; SELECT ..."` marked every database, and its second run printed nothing and exited 0.

**Cause.** The fix of [job_applies_again](job_applies_again.md) took every `CREATE` and `DROP` for a write.

**Fix.** The text decides only for an `IF EXISTS` or `IF NOT EXISTS` on something other than the script's own TEMP objects. SQLite judges the rest.

**Test.** `tests/repro/job_marks_for_temp_table.py`, and the unit test in `crates/cli/src/sql/schema.rs`.

**Cost.** None.

**Limits.** A `DROP ... IF EXISTS` of a name that the script also makes as TEMP is taken to mean the TEMP object. It marks a database only where SQLite finds a write.
