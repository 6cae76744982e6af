# stopped_drop_column: hanging up or timing out during DROP COLUMN ended the node

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** A client that hung up at random moments of a long DROP COLUMN soon caused a segmentation fault.

**Cause.** Our own `fuel.patch` let the search for a column's token give up when its statement had to stop. The caller knows that the token is there, and
followed the null pointer.

**Fix.** That hunk is removed, and the patch states the rule that it broke. The loop still counts its laps, so it can be paused and abandoned.

**Test.** `a_column_can_be_stopped_anywhere_as_it_is_dropped` in `crates/engine/tests/engine/sqlite.rs` stops the statement at each of its ticks, and crashed
before the fix.

**Cost.** A very large ALTER may use its second of grace before it stops.

**Attacked.** The other early exits of `fuel.patch` were read, as hunks and not with all their callers. Nothing was found.
