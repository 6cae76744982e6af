# import_undecodable_row: a file with a row that cannot be decoded was imported

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [backup_refused](backup_refused.md).

**How it showed.** Of 12,000 files with one bit flipped, 295 were imported and then failed `PRAGMA integrity_check`.

**Cause.** It came with `check-by-table.patch`, which makes each finding an error and reads no rows. SQLite reports a malformed record by another way, as a row.

**Fix.** In an import that is an error too. None of the same 12,000 is now imported and then found damaged.

**Test.** `a_row_that_cannot_be_decoded_is_found` in `crates/engine/tests/engine/import.rs`.

**Cost.** None.

**Attacked.** By reading only. The change is confined to imports, and to a file that SQLite has already found malformed.
Later, some 6,000 sound exports of random histories, in three encodings, were imported, and this check refused none. No more bits were flipped.
