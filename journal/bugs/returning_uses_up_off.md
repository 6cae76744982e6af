# returning_uses_up_off: a cascade ran after an `OFF`, with npm's `libsql`

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** After `foreign_keys = OFF`, an `INSERT ... RETURNING` by `get()` and any `run()`, a `REPLACE` deleted the parent's children.

**Cause.** The first commit came with no close, so the node took the client for one that keeps its streams.

**Fix.** No commit by libSQL's Rust client, which that package wraps, uses an `OFF`.

**Test.** `tests/clients/libsql.test.js`.

**Cost.** After that client's `OFF`, its caller's cascades are always refused until an `ON`.
