# cancelled_transaction_stays_open: a block could leave its transaction open on the node

**Status:** fixed. **Kind:** broken promise (D91). **Found by** an independent tester.

**How it showed.** An async transaction was cancelled during a statement, and the database's next write waited 5 s. The same followed a refused or unanswered statement, or a refused `COMMIT`, in both clients. Under a scope of anyio, which cancels every later `await` too, no rollback was sent even between statements.

**Cause.** A stream has no baton while a request is out, so its rollback had nothing to send.

**Fix.** The stream remembers the request whose reply it lacks. When its block ends, it closes that request's baton. If the node says that the baton has been used, the request has run, so a repeat under its key runs nothing and gives the next baton, which is closed.
The async client does that in a task of its own, so that a cancelled caller does not wait. A `COMMIT` that is in doubt is left for `settle`.

**Test.** `test_left_transactions.py`, and "a transaction is not left open" in `retries.test.ts`. The tester's script judges by time, so it is not kept. Its next write took 1 s, the rest of the cancelled statement, where it took 6.

**Cost.** Up to three requests after such a failure, each for at most 2 s where the caller waits. `aclose` waits up to 2 s for them. A cancelled `BEGIN` is still left to the node.
