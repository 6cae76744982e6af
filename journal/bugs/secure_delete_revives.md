# secure_delete_revives: FTS5's secure delete brought an older entry back, and the export was refused

**Status:** fixed. **Kind:** wrong answer. **Found by** a run of random SQL; it is not recorded whose.

**How it showed.** A row was updated twice, a merge stopped half-way, and the row was deleted with `secure-delete` on. The index then had a term of its first text, and failed the integrity check.
Of 1,054 random scripts of such steps, 4 showed it.

**Cause.** As in stock SQLite. The merge had passed over a delete marker that a newer entry hid, and trimmed it off its segment, while the older entry that the marker hid stayed in another. A secure delete removes only the newest entry.

**Fix.** With `fts5-secure-delete.patch` it looks again after each removal, until it finds no entry or has left a marker. None of 2,736 such scripts then showed it.

**Test.** `a_secure_delete_during_a_merge_brings_no_older_entry_back` in `crates/engine/tests/engine/sqlite.rs`. Its statements fail the integrity check without the patch.

**Cost.** One more patch, and a second look-up for each term of a secure delete.

**Attacked.** With 1,498 random scripts of replacements, deletions and partial merges, at every `detail`, with prefixes, and with `secure-delete` turned on and off. Every index matched its rows.
