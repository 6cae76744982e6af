# schema_outlives_undone_statement: after a failed ADD COLUMN, an UPDATE of that column overwrote another

**Status:** fixed. **Kind:** lost data. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A stream with a TEMP table sent `BEGIN`, an `ALTER TABLE u ADD y` whose `CHECK` the rows broke, and `COMMIT`. Another stream added a column `z` and filled it. The first stream's `UPDATE u SET y = 1` succeeded, and
overwrote `z`. No fault is needed. With no second stream, a corrected `ADD y` in the same transaction failed with "duplicate column name".

**Cause.** As in stock SQLite, and of one family with [schema_outlives_rollback](schema_outlives_rollback.md). Undoing a single statement kept the schema that it had parsed, under a cookie that was one ahead of the file's. The next
statement to open a table would have noticed, but `COMMIT` opens none, and the other stream's change made the cookies equal. The same was left by a transaction that was lost for want of memory while the TEMP schema was being parsed.
And by one that was stopped, or ran out of memory, while a virtual table was being made or connected: the schema is locked then, and SQLite noted that it should be dropped but never did so.

**Fix.** `uncommitted-schema.patch` now has one rule: whatever undoes a change of the schema drops the parsed one. SQLite undoes pages in three places, for a transaction, a savepoint and a statement, and the rule holds in each.
A schema that is in use just then is dropped when its statement ends, or before the next is compiled.
The engine itself discards commits only together with their connection, and pools none that has compiled a change of the schema.

**Test.** `a_column_whose_statement_was_undone_is_not_taken_for_another` and `a_transaction_goes_on_whole_after_a_change_of_schema_was_undone` in the engine's `sqlite.rs`, and
the two `a_table_is_forgotten_if_its_transaction_is_lost_while_...` in `crates/sqlite/tests/shortage.rs`. Each failed without its part. The [random scripts](../attacks-on-sql.md#the-parsed-schema) are recorded apart.

**Cost.** A change of the schema that fails in a transaction parses the schema once more.

**What failed.** At first any statement that was undone dropped the schema, if its transaction had changed it. That was as correct, but each failed `INSERT` of a migration would have parsed it all again, and left its virtual tables in memory until the end.

**Attacked.** With [more random scripts](../attacks-on-sql.md#the-parsed-schema), through the engine and under AddressSanitizer. Nothing crashed, and no row was lost. They found [half_parsed_schema_kept](half_parsed_schema_kept.md),
which stock SQLite has too. Only read: that a module which compiles a statement in the midst of the client's cannot set off the deferred drop.
