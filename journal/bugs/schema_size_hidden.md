# schema_size_hidden: a request could commit a schema of nearly twice the limit, which no import takes

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** In the engine, with a small limit, large indexes were added until one was refused: the 17th. With `BEGIN; CREATE TABLE u(x); ROLLBACK` behind each, 30 were committed.
An import refuses a schema that is over the limit, so the export of such a database is no backup.

**Cause.** The size was read from the request's own connection as it ended. After that rollback SQLite has forgotten its schema, and in a transaction that has dropped something it has a smaller one than was committed.

**Fix.** The new connection that [parses a committed schema again](unopenable_schema.md) measures it too.

**Test.** `a_schema_that_is_too_large_is_not_hidden_by_what_follows_its_commit` in the engine's `limits.rs`, which failed before the fix in both ways.

**Cost.** One more walk through the schema for a request that adds to it. A database that is over the limit already must drop something before its export can be imported.

**What failed.** Nothing else was tried.
