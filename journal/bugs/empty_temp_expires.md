# empty_temp_expires: a stream with no TEMP object left was told that it had lost some

**Status:** fixed. **Kind:** broken promise (D17). **Found by** a tester of SQL.

**How it showed.** A stream had dropped its only TEMP table, or had only described the making of one. After a failover its next statement got `STREAM_EXPIRED`.

**Cause.** The sandbox noted any use of the TEMP database for good.

**Fix.** When a request ends outside a transaction and that database is empty, the stream gives up its connection.

**Test.** `a_stream_that_has_no_temp_object_left_loses_nothing_in_a_failover` in the engine's `losses.rs`, which failed before the fix.

**Cost.** One small query for each request of such a stream. The TEMP database is not empty while it has SQLite's own tables, as after `AUTOINCREMENT`.

**What failed.** Nothing else was tried.
