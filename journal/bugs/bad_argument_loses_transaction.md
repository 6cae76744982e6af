# bad_argument_loses_transaction: one bad argument lost a whole transaction

**Status:** fixed. **Kind:** lost transaction (N32, D91). **Found by** an independent tester.

**How it showed.** In Python, a statement of a transaction had a string with half of an emoji, or an integer of over 64 bits. The program caught the error, and the transaction was lost. It stayed open on the node, so other writers waited 5 s.

**Cause.** The stream gave up its baton before the body was encoded. And in both clients, any refusal left it with no baton, even one that the node gives before it looks at that.

**Fix.** Python encodes the body first, and checks integers itself. In both clients, `BAD_REQUEST` and `BODY_TOO_LARGE` give the baton back. That is safe even if a copy did run, since the node then answers the next step with `BATON_REUSED`.

**Test.** `tests/repro/bad_argument_loses_transaction.py`, `test_left_transactions.py`, and "a statement that is refused for its own bytes" in `retries.test.ts`.

**Cost.** None.
