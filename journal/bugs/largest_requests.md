# largest_requests: on a small node, a value of 15 MiB got 429 however often it was sent

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** In the scene `largest-requests` of `tests/audit/shares.py`, on idle nodes.

**Cause.** A request holds about six times its largest value, and one database could have only a quarter of what was free.

**Fix.** While all other requests hold under a 32nd of the ledger, a request may have seven sixteenths of it, its body included. A commit or an open transaction may have three in the same way.
An idle node always has room for that. A request that is refused for more gets 413 `TOO_LARGE_FOR_NODE`, to which its key is bound, since a larger node could otherwise run a late copy.

**Bodies.** One that was itself too large still got 429: one of 32 MiB on a node of under 512 MiB, or one of a million tiny requests on a larger node. It was refused before its key had been looked up, so the refusal could not be final.

- An owner that could never parse a body now reads only its baton, and sends it the usual way. A repeat gets its first reply. Anything else gets `TOO_LARGE_FOR_NODE`, which binds its key and ends its transaction.
- A node that cannot even hold a body, such as one of 256 MiB with half of that for its cache, answers 413 `BODY_TOO_LARGE`, once the owner has bound the key as it does for a refused file. If the key has been used, a larger node may have run a copy, and the answer is 504.
- A WebSocket with such a message is closed with 1009, and not 1013: `a_message_that_its_node_can_never_hold_is_not_told_to_come_again`.

A request's own body also counted as its tenant's backlog, which refused the largest before their size was looked at.

**Test.** `on_an_idle_node_a_charge_of_any_size_is_granted_or_is_said_to_be_too_large` and the two before it in `protocol`, and `a_request_that_can_never_fit_is_refused_for_good_and_a_smaller_one_runs` in the simulator.
For bodies, `so_is_one_whose_body_can_never_fit` and the test after it, and on a real node `a_body_that_is_too_large_for_its_node_is_refused_for_good_unless_a_copy_may_have_applied`.

**Cost.** One request can hold four fifths of what is free, where it held a quarter. A tenant with many databases could always hold more.

**What failed.** Giving that much to a database, and not to one request, let it hoard twice as many unread replies.

**Attacked,** in its first form. The exception ignored what the request's own database held in TEMP tables and open transactions, so a database that hoarded those was no longer refused, and the engine's
`the_streams_of_a_database_share_one_account` failed. That must now be under a 32nd of the ledger too. The fix's own test fails without the fix.
With that limit, a real node of 1 GiB took four values of 15 MiB in a row into one database, with reads of them between. Two were refused once, and passed when sent again.

**Attacked again.** The scene holds. By reading, only an owner gives the 413, after it has looked for an earlier copy, and a failure to bind the key replaces it. An import's check gets 429 in its place.
A step whose body alone is within one piece of the limit was refused before its stream was touched, which was [too_large_step_stays_open](too_large_step_stays_open.md).

**The bodies were attacked** on a real node of 256 MiB, over HTTP/2, while the bucket stalled for 9 s. Each refused body took in a stream's window while its owner was asked, for which nobody was charged: one slow client took the node to 225 MiB.
The rest of such a body is now discarded first, and its token is then checked again. The same attack reached 110 MiB. The test is `the_rest_of_such_a_body_is_not_left_to_lie_while_its_key_is_bound`.
By reading, a late copy on a larger node finds the key bound to another request, and a copy that is under way holds the key, so the refusal waits for it. Neither was run on nodes of two sizes.
