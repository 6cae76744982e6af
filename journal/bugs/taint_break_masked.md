# taint_break_masked: the simulator no longer noticed a tainted connection that was shared

**Status:** fixed. **Kind:** weak test. **Found by** a run of `scripts/breaks`.

**How it showed.** `scripts/breaks` said that `taint-is-ignored` was not caught by 5,000 seeds of each kind.

**Cause.** The hostile tenant's only trace that the taint alone kept from the bystander was a column left by a failed `ALTER TABLE`. SQLite now [drops such a schema itself](../attacks-on-sql.md).
Its pragmas were no test of the taint, since the pool also tells connections apart by their flags.

**Fix.** The tenant also turns `case_sensitive_like` on and off again, which leaves a function on a connection whose flags are the defaults. The bystander asks for that function. No trace or question was taken away.

**Test.** `scripts/breaks taint-is-ignored`, which seed 11 now catches.

**Cost.** None.

**What failed.** Asking for an index on `LIKE`, which stock SQLite refuses on such a connection. Ours always gives an index the built-in one.
