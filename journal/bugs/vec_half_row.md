# vec_half_row: a failed write to a vector table left half a row in its transaction

**Status:** fixed. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In a transaction, an INSERT of one row failed for the type of a metadata column. After COMMIT the row was there, with zeros from that column on.

**Cause.** SQLite keeps no statement journal for a write of one row, and `sqlite-vec` checks each column only as it comes to write it.

**Fix.** With `whole-writes.patch`, every write to a virtual table has a statement journal.

**Test.** `a_failed_write_to_a_vector_table_leaves_nothing_in_its_transaction` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** In a transaction, such a write first copies the pages that it changes. It was not measured.

**Attacked.** By `OR IGNORE`, `OR FAIL`, a failing `UPDATE` and `RETURNING` in one transaction. Nothing was found, but full-text tables had [the same bug](search_half_write.md).
