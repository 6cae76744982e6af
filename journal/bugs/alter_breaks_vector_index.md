# alter_breaks_vector_index: `ALTER COLUMN` left an empty table that took no row

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `f8073616`.

**How it showed.** A column with a vector index became `TEXT`.

**Cause.** The index's key was checked only for each row.

**Fix.** It is tried once with the new type.

**Test.** `tests/repro/alter_breaks_vector_index.py`, and `an_empty_table_keeps_a_type_that_its_vector_index_can_have`.

**Cost.** None.
