# failed_alter_hides_index: a failed `ALTER COLUMN` hid a unique index from its stream

**Status:** fixed, before any release had it. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** After an `ALTER COLUMN` with `UNIQUE` had failed, `PRAGMA index_info` gave no columns for the table's automatic index.

**Cause.** The definition is tried on a table of the same name, whose index has the real one's name too. Freeing it took that name out of the schema.

**Fix.** Freeing an index removes its name only if the name leads to that very index.

**Test.** `tests/repro/failed_alter_hides_index.py`.

**Cost.** One lookup for each index that is freed.
