# vec_crash: a vector search that compared a text column with NULL ended the node

**Status:** fixed. **Kind:** crash, wrong answer. **Found by** the review of `b536d18`.

**How it showed.** With `--sqlite-vec`, `m > ?` with a NULL argument followed a null pointer. A number was compared with zero instead, and a NULL in an IN list
matched zero or the empty text.

**Cause.** `sqlite-vec` takes over the comparison from SQLite, and never asks whether the value is NULL.

**Fix.** With `null-constraints.patch`, SQLite skips the search of any virtual table if a comparison has NULL on its other side, and leaves NULL out of the
lists that it hands over.

`sqlite-vec` itself is now compiled by `roost-sqlite`, without its code for files, and with `sqlite-vec.patch`. That mends the two other crashes that [the audit](../security-audit.md)
knew plain SQL to reach: a name read from beyond an array, and an uninitialised message that was freed. It also mends ranges over texts, which failed on one of exactly
12 bytes and misjudged longer ones. Nobody has audited the rest, and it still trusts its own tables, so the flag remains only for SQL that is trusted.

**Test.** `a_vector_search_that_compares_with_null_finds_nothing` in `crates/engine/tests/engine/sqlite.rs`, which crashed before the fix. The three tests
at the end of that file fail without `sqlite-vec.patch`.

**Cost.** One more instruction for each comparison that a virtual table takes.

**Attacked.** 11,421 random inner and outer joins with NULLs, OR, IN and row values, on R-tree, FTS4, FTS5 and vector tables, agreed with an ordinary table. Values of other types did not: see [vec_filters](vec_filters.md).
Each allocation of 32 calls of its functions was failed in turn under AddressSanitizer, which crashed the stock source and not ours. The same for compiling a query, which has no overdraft on a new
connection, found one more null pointer: a plan that could not be written down. `sqlite-vec.patch` now mends it, and `crates/sqlite/tests/shortage.rs` crashed before.
Failures while a `vec0` table runs a statement were not tried.
