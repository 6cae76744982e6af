# returning_rollback_autocommits: after a `RETURNING` statement had rolled back, Python's later writes committed at once

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of `76f49bab`.

**How it showed.** With Python's `libsql`, an `INSERT ... RETURNING` met `RAISE(ROLLBACK)`, and the program caught the error. Its next `UPDATE` committed by itself, and `rollback()` kept it.

**Cause.** The client sends a statement with columns through a cursor, whose reply does not say whether the stream is in autocommit. So it sent no new `BEGIN`.

**Fix.** That of [js_transaction_outlives_rollback](js_transaction_outlives_rollback.md). For this client a `ROLLBACK` right after the error also succeeds, as `rollback()` does on a file.

**Test.** `tests/repro/returning_rollback_autocommits.py`, which fails on `76f49bab`.

**Cost.** The `UPDATE` gets `TRANSACTION_LOST` unless `rollback()` comes first. On a file it would begin a new transaction.
