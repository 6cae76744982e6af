# deep_where_overflows: a read-only token overflowed a fiber's stack

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** A RIGHT JOIN with a shallow WHERE clause of 1.5 million terms, sent just after a large TEMP table was rolled back.

**Cause.** The planner joins the terms into one chain, notes that it is too deep, and recurses down it all the same. The request had the memory for so many
because what it freed of earlier requests' was added to its own limit.

**Fix.** With `depth.patch`, an expression of twice the allowed depth stops the compiler as a lack of memory does. A request's use of memory is now counted from
zero and never goes below it.

**Test.** `a_chain_of_terms_that_is_far_too_deep_stops_the_compiler` in `crates/engine/tests/engine/sqlite.rs` crashed before the fix, and
`a_request_gains_nothing_by_freeing_what_earlier_ones_allocated` in `crates/engine/tests/engine/memory.rs` failed.

**Cost.** Such a query was an error already. It now says that the statement is too complex, with `SQLITE_NOMEM`.

**Attacked.** By reading only. The compiler is stopped only where it has noted an error already.
