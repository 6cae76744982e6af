# fts3_stat_unknown: an FTS3 table failed a sound statement over a table of settings that was not there

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** `SELECT optimize(f) FROM f` failed at its second row with "SQL logic error", on a connection that had not yet written to `f`. And a `COMMIT` failed after a `merge` had been rolled back to a savepoint.

**Cause.** As in stock SQLite. An FTS3 table gets its `_stat` table only when it needs one, and remembers whether it has. It took "not yet known" for yes, and a rollback did not make it forget.

**Fix.** With `fts3-stat.patch` it takes a table of settings that cannot be found for one that is empty.

**Test.** `an_fts3_table_looks_for_its_settings_only_if_their_table_is_there` in the engine's `sqlite.rs`, whose `COMMIT` failed before the fix. So did its query, on a node of the earlier build.

**Cost.** One more patch. FTS4 and FTS5 are untouched.

**What failed.** At first it asked SQLite whether the table is there, whenever it wrote out its terms. That call hides a lack of memory from its caller, so a `COMMIT` could
commit and then report one. The random scripts found that before it was merged. Failing the allocations of a `COMMIT` in turn, some 3,000 times, showed nothing of the kind in the code as it was.

**Attacked.** The [random scripts on the parsed schema](../attacks-on-sql.md#the-parsed-schema) had FTS3 tables whose `automerge` was rolled back, and found nothing in this fix.
