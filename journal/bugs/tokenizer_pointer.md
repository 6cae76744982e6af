# tokenizer_pointer: a read-only token read an address in the node, and made it call one

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** A CHECK that `ADD COLUMN` put on a TEMP table could call `fts3_tokenizer()`.

**Cause.** Only the authorizer barred the function, and SQLite does not ask it about what it reads back from a schema.

**Fix.** `no-tokenizer-pointers.patch` removes the function, and the sandbox's rule for it is gone. FTS3, FTS4 and `dbstat` stay, since databases in the wild
use them and an import should take those.

**Test.** `a_check_that_the_authorizer_never_sees_finds_no_function_for_pointers` in `crates/engine/tests/engine/sqlite.rs`, and
`crates/engine/tests/shared_state.rs`. Both failed before the fix.

**Cost.** A call now fails with `no such function`. An imported view or trigger that names it, or `load_extension()`, is accepted like one that names any
unknown function, and fails when it is used.

**Attacked.** A call of one of ALTER's internal functions failed, `fts5()` gave NULL, and the start of an EXPLAIN of a search showed no address. The test of imports that was changed is as strict, since the functions that it kept out no longer exist.
