# vec_crash: a vector search that compared a text column with NULL ended the node

**Status:** fixed. **Kind:** crash, wrong answer.

**How it showed.** With `--sqlite-vec`, `m > ?` with a NULL argument followed a null pointer. A number was compared with zero instead, and a NULL in an IN list
matched zero or the empty text.

**Cause.** `sqlite-vec` takes over the comparison from SQLite, and never asks whether the value is NULL.

**Fix.** With `null-constraints.patch`, SQLite skips the search of any virtual table if a comparison has NULL on its other side, and leaves NULL out of the
lists that it hands over.

**Test.** `a_vector_search_that_compares_with_null_finds_nothing` in `crates/engine/tests/engine/sqlite.rs`, which crashed before the fix.

**Cost.** One more instruction for each comparison that a virtual table takes.
