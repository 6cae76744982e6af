# half_parsed_schema_kept: a sound database was called corrupt for the rest of a transaction

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A transaction changed the schema, wrote to an R-tree and rolled back to a savepoint. Its next statement was stopped, or ran out of memory, while it parsed the schema again.
The statements after it failed with "malformed database schema" until the transaction ended. Eight of some 8,700 random scripts with failed allocations and interrupts did so, on our SQLite alone. Nothing was lost.

**Cause.** As in stock SQLite. It drops a schema that it failed to parse only once no statement is running, and the blob that an R-tree keeps open counts as one. It then parsed the schema again on top of the first part.

**Fix.** With `half-parsed-schema.patch` a schema that is not wholly parsed is dropped at once. No statement has been compiled against it.

**Test.** `a_schema_that_was_half_parsed_is_dropped_though_an_r_tree_has_a_blob_open` in `crates/sqlite/tests/shortage.rs`, which failed before the fix. The eight scripts pass.

**Cost.** One more patch.

**What failed.** Nothing else was tried.
