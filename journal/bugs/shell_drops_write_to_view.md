# shell_drops_write_to_view: a piped script exited 0 though its write was rolled back

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `BEGIN; INSERT INTO a_view ... RETURNING x;` with no `COMMIT` printed the row in `roost shell`, and no error.

**Cause.** The fix of [shell_fails_open_read](shell_fails_open_read.md) took any statement with columns and no changes for a query. SQLite counts no changes for an `INSTEAD OF` trigger.

**Fix.** The statement must also begin as a query does, and a `WITH` must have no `RETURNING`.

**Test.** `tests/repro/shell_drops_write_to_view.py`.

**Cost.** None.
