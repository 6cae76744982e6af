# pragma_value_misread: `foreign_keys = 1.0` counted as `OFF`

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `f8073616`.

**How it showed.** So did `0x1` and `256`. SQLite turned the keys on, while the node noted an unused `OFF`.

**Cause.** `is_on` parsed the value as a byte.

**Fix.** It reads a number as SQLite does.

**Test.** `the_pragmas_value_is_read_as_sqlite_reads_it` in the engine's `foreign_keys.rs`.

**Cost.** None.
