# largest_requests: on a node of 1 GiB, a value of 15 MiB got 429 however often it was sent

**Status:** fixed for nodes of 1 GiB and more. **Kind:** broken promise.

**How it showed.** In the scene `largest-requests` of `tests/audit/shares.py`, on idle nodes.

**Cause.** A request holds about six times its largest value, and one database could have only a quarter of what was free.

**Fix.** While other databases' requests hold under a 32nd of the ledger, and its own database's no more than one large body, a request may take as much as it leaves free. Once one has, no second can.
**What is left:** on a smaller node such a request still gets 429, and not an error that says that it can never fit.

**Test.** `the_largest_request_runs_and_commits_on_a_small_node_but_two_do_not`, in `protocol`. Beside it, `the_largest_request_runs_on_a_smaller_node_too` is expected to fail.

**Cost.** One request can hold half of what is free, where it held a quarter. A tenant with many databases could always hold more.

**What failed.** Giving that half to a database, and not to one request, let it hoard twice as many unread replies.

**Attacked.** The exception ignored what the request's own database held in TEMP tables and open transactions, so a database that hoarded those was no longer refused, and the engine's
`the_streams_of_a_database_share_one_account` failed. That must now be under a 32nd of the ledger too. The fix's own test fails without the fix.
With that limit, a real node of 1 GiB took four values of 15 MiB in a row into one database, with reads of them between. Two were refused once, and passed when sent again.
