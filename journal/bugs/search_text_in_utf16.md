# search_text_in_utf16: FTS5 stored another text than it had indexed, and the export was refused

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [backup_refused](backup_refused.md).

**How it showed.** In an imported UTF-16 database, a text ended in half a surrogate pair. After an `UPDATE` of another column of its FTS5 row, the integrity check found a checksum mismatch.

**Cause.** As in stock SQLite. FTS5 translated the old text to UTF-8, indexed that, and stored it translated back, which turns the half into U+FFFD. A value of `fts5_locale()` went the same way.

**Fix.** With `fts5-utf16.patch` an `UPDATE` translates a copy. A text with a locale that would not survive fails with `SQLITE_MISMATCH`.

**Test.** `a_search_table_in_utf_16_keeps_the_text_that_it_has_indexed` in `crates/engine/tests/engine/import.rs`, which failed before the fix.

**Cost.** One more patch, and in UTF-16 a copy of each text that is taken out of the index.

**Attacked.** By reading only.
