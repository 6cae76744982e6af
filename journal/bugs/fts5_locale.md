# fts5_locale: a text with a locale was indexed as a blob if its stream had changed connections

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [fts5_counters](fts5_counters.md).

**How it showed.** One request put the result of `fts5_locale()` in a table, and the next copied it to a full-text table. On one connection of stock SQLite that gives the text and its locale. Here it could give a blob.

**Cause.** FTS5 knows such a value by its first 16 bytes, which it draws anew for each connection.

**Fix.** With `fts5-locale.patch` they are the same on all.

**Test.** `a_text_keeps_its_locale_from_one_connection_to_the_next` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** SQL can now write such a value by hand, as it could before by copying the bytes from another.

**Attacked.** Such values, cut short at several lengths, were inserted, searched for and read as external content. Nothing crashed, and the exports were imported.
