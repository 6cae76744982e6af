# job_ignores_foreign_keys_off: a job ignored its script's `PRAGMA foreign_keys`

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `f8073616`.

**How it showed.** A rebuild that worked in `roost shell` pointed each child table at a dropped one.

**Cause.** The pragma was sent inside the job's transaction, where SQLite ignores it.

**Fix.** `cli/src/sql/foreign_keys.rs` rehearses the script's pragmas and transactions on an empty SQLite. If one setting holds for every statement that changes a table, it is sent before the job's `BEGIN`. Otherwise keys stay on, and the node's guards refuse what would differ.

**Test.** `tests/repro/job_ignores_foreign_keys_off.py` and `foreign_keys_differential.py`.

**Cost.** A script that drops a table under `ON`, and changes another under a different setting, is refused. One transaction cannot do both. [A rebuild is let through](job_refuses_drizzle_migration.md).
