# job_refuses_drizzle_migration: a job refused a migration that rebuilds two tables

**Status:** fixed, before any release had it. **Kind:** wrong error, lost data. **Found by** an independent tester.

**How it showed.** Drizzle writes `OFF`, a rebuild, `ON` and another rebuild. `roost sql --prefix` refused that and advised two jobs, of which the second deleted every child row.

**Cause.** The fix of [job_ignores_foreign_keys_off](job_ignores_foreign_keys_off.md) took every `DROP TABLE` after an `ON` as meant to reach children. Drizzle counts on its transaction to ignore that `ON`.

**Fix.** A `DROP` is part of a rebuild if the next statement gives its name to another table. It then keeps the children, whatever `ON` came before. For any other, the refusal says that child rows are at stake, and no longer advises two jobs.

**Test.** `tests/repro/job_refuses_drizzle_migration.py`, also with `split`.

**Cost.** A job's rebuild under `ON` keeps rows that the `sqlite3` command would delete.
