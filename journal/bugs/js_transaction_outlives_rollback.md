# js_transaction_outlives_rollback: half of an `@libsql/client` transaction committed after a trigger had rolled it back

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of `76f49bab`.

**How it showed.** A transaction sent a debit and a credit with `Promise.all`. A trigger refused the debit with `RAISE(ROLLBACK)`. The program was told that its transaction had failed, but the credit had committed.

**Cause.** The node left the stream in autocommit, as SQLite does. A local client looks at that flag before each statement. Over Hrana 2 it cannot, and the error is like any other constraint's.

**Fix.** The stream remembers, in a spare bit of its baton, that its client may not know of the rollback. A write or a `SAVEPOINT` then fails with `TRANSACTION_LOST`, and the transaction counts as lost until the client ends it.
A `get_autocommit`, a step that runs only in autocommit, a `BEGIN`, a `COMMIT` or a `ROLLBACK` shows that the client knows. Reads are answered meanwhile.

To count every such rollback as a loss at once is simpler. It was not chosen, since libSQL's Rust client asks `get_autocommit` after most writes, and programs that use it rightly carry on as they would on a file.

**Test.** `no_write_commits_behind_a_rollback_that_its_client_has_not_seen`, and `tests/repro/js_transaction_outlives_rollback.py`, which fails on `76f49bab`. The stock SQLite of the differential tests follows the same rule.

**Cost.** A hand-written Hrana client that writes in autocommit right after such a rollback must first send `get_autocommit` or `ROLLBACK`. The refused write costs the stream its TEMP objects, as any lost transaction does. An owner of an earlier release ignores the bit.
