# alter_column_breaks_foreign_key: `ALTER COLUMN` converted a key, and parted children from their parents

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of `76f49bab`.

**How it showed.** A child's key `'007'` became the integer 7. It was then an orphan, or the child of the parent `'7'`, with no error.

**Cause.** The rows are rewritten with foreign keys off, so that no action fires.

**Fix.** For each foreign key that has the column on either side, the statement hashes the pairs of child and parent before and after, and fails if they differ. It shares that code with the check of search tables.
Counting violations would have missed the child that moves to another parent. The check is made with foreign keys off too, since libSQL would leave the rows as they are.

**Test.** `a_conversion_may_not_part_a_child_from_its_parent`, and `tests/repro/alter_column_breaks_foreign_key.py`, which fails on `76f49bab`.

**Cost.** Two joins for each such key, when a type or a collation changes.
