# own_commit_denied: the Python client said that nothing was applied, after a COMMIT of the caller's own

**Status:** fixed. **Kind:** wrong answer. **Found by** reading the code; it is not recorded who read it.

**How it showed.** By reading, and then on real nodes. A `batch` with a `COMMIT` or a `ROLLBACK` in it applied some statements, and raised the `SqlError` that stands for a batch that was rolled back. And a `COMMIT` inside a `transaction` block whose reply was lost raised `TransactionLost`, which tells the caller to run the block again.

**Cause.** The client took its own `COMMIT` for the only one. Its README asks for that, but nothing checked it.

**Fix.** Such a batch is `Rejected` before it is sent. In a block, such a statement that is not answered raises `OutcomeUnknown`. Both go by the statement's first word, since SQLite's answer comes too late or not at all.

**Test.** `test_an_unanswered_commit_of_the_blocks_own_is_not_called_lost` and `test_a_batch_that_fails_has_applied_nothing_even_with_an_ending_of_its_own`, in `test_retries.py`.

**Cost.** The client scans the text of each statement of a batch or a transaction.

**Attacked.** With twenty spellings in a batch, on real nodes. `ROLLBACK TRANSACTION "to"` passed for a rollback to a savepoint, and the rest of its batch committed. `TO` now counts only where the grammar has it, and the test has that case.

That mend was then tried on 1.5 million random spellings, with odd spaces, comments and quoted names, against a stock SQLite. Of the 308,000 that ended a transaction, it missed none.

A third attack held the client's pattern against an unpatched SQLite, on 87,000 valid random spellings with comments, quoted names and odd spaces. None ended a transaction unnoticed.
In 254, with the likes of a byte order mark between two words, a rollback to a savepoint was taken for an ending, which errs on the safe side.
