# like_poison: one tenant's pragma changed what LIKE matched in every database of the node

**Status:** fixed. **Kind:** security, wrong answer, lost data. **Found by** the review of `b536d18`.

**How it showed.** After `PRAGMA case_sensitive_like = ON` in a transaction that had written to an R-tree, `LIKE 'ali%'` missed rows through an index
everywhere, in DELETEs too.

**Cause.** The pragma defines a LIKE for its connection, looks it up and marks it. Defining fails while a statement is active, and the look-up then found the
built-in function, which the process shares.

**Fix.** With `process-wide.patch` the pragma fails if defining does, and a built-in function is never marked.

**Test.** `like_cannot_be_changed_while_a_statement_is_active` in `crates/engine/tests/engine/sqlite.rs`, and `crates/engine/tests/shared_state.rs`. Both failed
before the fix.

**Cost.** In such a transaction the pragma now gives an error. It never worked there.

**Attacked.** By reading only. No path is left that marks a built-in function.
