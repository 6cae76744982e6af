# threads_statement_leaves_transaction: a second thread's statement could commit by itself

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester. The fix of [bad_argument_loses_transaction](bad_argument_loses_transaction.md) caused it, and no release had it.

**How it showed.** Two threads shared a transaction of Python's client. The block raised, and one statement's 30,000 rows were committed all the same.

**Cause.** The body was encoded before the baton was taken, while the other thread's statement had it. It was then sent with none, and so on a new stream.

**Fix.** If the baton that is taken is another than the body has, the body is made again.

**Test.** `test_a_statement_that_is_encoded_while_another_is_out_stays_in_the_transaction`.

**Cost.** None.
