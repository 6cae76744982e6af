# forked_client: after a fork, processes shared a connection and took each other's replies

**Status:** fixed. **Kind:** security, wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A read of one database returned the rows of another.

**Cause.** The Python client made one pool of connections for good.

**Fix.** Both clients keep their pool in a `PerProcess`, which makes another when the process's id has changed. The inherited one is neither used nor closed.

**Test.** `test_a_forked_process_has_connections_of_its_own` compares the sockets, and so needs no race. It uses the new accessor, so only the script shows the old code failing.

**Cost.** One `getpid` for each request.

**Attacked.** Its test was seen to fail with the check of the process id taken out. By reading, nothing was found.

A fork inside a transaction then found [lost_transaction_commits](lost_transaction_commits.md).
