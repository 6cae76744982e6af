# drizzle_column: `drizzle-kit push` deleted every child row, and printed that all was well

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** To change a column with the `sqlite` dialect it rebuilt the table, with a stream for each statement.

**Cause.** That of [foreign_keys_off](foreign_keys_off.md).

**Fix.** The same. The push stops at the pragma, before it has changed that table.

**Test.** Those of that bug, and the script.

**Cost.** Such a push fails. `drizzle-kit generate` with Drizzle's migrator works, since that sends one batch.

**Attacked.** See [foreign_keys_off](foreign_keys_off.md). Drizzle's migrator still passes its tests.
