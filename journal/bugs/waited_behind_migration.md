# waited_behind_migration: a BEGIN IMMEDIATE that waited behind a migration went on with the schema from before it

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of SQL. It is a hole in the fix of [old_schema](old_schema.md).

**How it showed.** Two workers migrated one database as they opened it. The second read the first one's `user_version`, and yet a valid `INSERT` failed, `describe` gave the old columns, and `index_info` knew no new index. No fault is needed.

**Cause.** As in stock SQLite, `BEGIN IMMEDIATE` and `PRAGMA user_version` take a snapshot without looking at the schema's cookie. `refresh_schema` took any connection with a snapshot to have looked, and one that had just left the pool to be current for its whole request.

**Fix.** Both exceptions are gone. Before every statement, the cookie that the connection last checked is compared with its snapshot's, or with the latest if it has none.

**Test.** `a_stream_that_waited_behind_a_migration_answers_by_its_schema` in the engine's `losses.rs`, which failed before the fix. `a_snapshot_has_its_own_schema_though_a_later_one_has_been_committed` guards the other side.

**Cost.** One short lock for each statement that has no snapshot.

**What failed.** Nothing else was tried.
