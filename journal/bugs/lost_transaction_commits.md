# lost_transaction_commits: the Python client called a transaction lost, and it committed

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [forked_client](forked_client.md).

**How it showed.** Of two statements that were sent at once, the second raised `TransactionLost`, and the block then committed the first alone. A statement that came after the commit raised it too.
A forked process that left the block committed its parent's transaction halfway. And a proxy's 408 was taken to mean that nothing was applied.

**Cause.** The lack of a baton stood for a lost transaction, though a reply could bring one back, a commit also took it, and a fork copied it.

**Fix.** A transaction that has been called lost stays so. After its commit a statement gets `TRANSACTION_ENDED`, and in another process `FORKED`. A 408 that is not a node's leaves the call in doubt.

**Test.** `test_a_transaction_that_was_called_lost_does_not_commit_its_other_statements`, `test_a_forked_process_does_not_end_its_parents_transaction`
and a case of `test_one_attempt_in_doubt_leaves_the_whole_call_in_doubt`. Each fails without the fix.

**Cost.** None.
