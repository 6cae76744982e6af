# refused_pragma: a pragma took effect although its request was refused

**Status:** fixed. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** `PRAGMA foreign_keys=OFF; SELECT 1` got `SQL_MANY_STATEMENTS`, and the stream's foreign keys were off. So they were after a syntax error behind the pragma.

**Cause.** SQLite sets a flag as it compiles the pragma, which is before it has seen the rest of the text.

**Fix.** Such a pragma is first compiled as if it did nothing, and in earnest only when it is run. So describing one sets nothing either. `EXPLAIN` still does, as in SQLite.

**Test.** `a_pragma_that_is_refused_or_only_described_sets_nothing` in `crates/engine/tests/engine/sandbox.rs`, which failed before the fix.
Two tests in `sharing.rs` set a flag without running its pragma, and now do that by `EXPLAIN`.

**Cost.** It is compiled twice.

**Attacked.** Nine of the ten flags were set and read back, by scripts and single statements, in and out of a transaction. None was lost.
