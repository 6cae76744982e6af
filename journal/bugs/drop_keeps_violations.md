# drop_keeps_violations: the `DROP` of a parent left its own rows' deferred violations counted

**Status:** fixed. **Kind:** wrong error. **Found by** the review of `f8073616`.

**How it showed.** A `COMMIT` failed for a foreign key although none was broken.

**Cause.** To ignore the table's children, the patch skipped the `DROP`'s whole implicit `DELETE`.

**Fix.** The `DELETE` runs as for a table with no children. A key from the table to itself is counted on both sides, or its rows would cancel other tables' violations.

**Test.** `tests/repro/drop_keeps_violations.py`, and `a_drop_settles_the_violations_of_its_own_rows_and_no_others` in the engine's `foreign_keys.rs`.

**Cost.** None.
