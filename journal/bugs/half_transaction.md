# half_transaction: after `ON CONFLICT ROLLBACK`, the rest of a Python transaction committed statement by statement

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** A block handled a constraint's error and went on. Its earlier statements were gone, and its later ones stayed.

**Cause.** The client took a baton as proof that its transaction was open.

**Fix.** Each statement is followed by `get_autocommit` in the same request, and the baton is dropped unless the transaction is open. Later statements and the commit raise `TransactionLost`. If the block's own `COMMIT` ended it, they raise `TRANSACTION_ENDED`, since it is not lost.

**Test.** `test_a_transaction_that_a_statement_rolled_back_runs_no_more`. It fails without the fix.

**Cost.** A few bytes in each request.

**Attacked.** By reading only; nothing was found.
