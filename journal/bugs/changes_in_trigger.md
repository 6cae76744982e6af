# changes_in_trigger: changes() in a trigger gave the count of an earlier request or another stream

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A trigger's `UPDATE ...; INSERT ... WHERE changes() = 0` skipped its INSERT on a stream that was kept.

**Cause.** A connection's counts could not be set, so our own `changes()` guessed whether they were already the present stream's. Inside the first write the
guess was wrong both ways.

**Fix.** `shared-connection.patch` adds a setter, which is called when a stream takes a connection. The guess and our two SQL functions are deleted.

**Test.** `changes_are_the_streams_own_inside_a_trigger_too` in `crates/engine/tests/engine/sqlite.rs`, which failed before the fix.

**Cost.** None.

**Attacked.** By reading only. Nothing was found.
