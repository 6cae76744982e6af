# compile_never_stops: one query was compiled for minutes and could not be stopped

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A join that wanted an automatic index, with 300,000 terms on that table.

**Cause.** At each link of the chain of [deep_where_overflows](deep_where_overflows.md), SQLite walks all the rest, by a recursion that has no loop to count.

**Fix.** `depth.patch` cuts the chain at 2,000 links. That recursion, and three others like it, also count a lap at each call.

**Test.** `a_chain_of_terms_that_is_far_too_deep_stops_the_compiler` in `crates/engine/tests/engine/sqlite.rs` has this query too, and failed before the fix.

**Cost.** A counter for each node of a condition, while it is compiled.

**Attacked.** By reading only. No other recursion was found that neither allocates nor counts.
