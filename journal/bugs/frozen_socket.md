# frozen_socket: a keyed request that waited in a frozen node was applied again

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** A request lay in a frozen node's socket until the record of its repeat had expired, and then ran. A `DELETE` destroyed later writes. `frozen_repeat.py` shows the same with a repeat at 590 s and a pause of a minute.

**Cause.** A request was dated from when it was read. A record has 30 s to spare, of which routing may take 20.

**Fix.** The node counts its pauses of 8 s or more, and runs of shorter ones that add up to that (`protocol::pauses`). A connection bears the count from before it was made, and those in the listener's backlog bear the old one.
A request is refused with 503 if the count has changed. That is checked after the request has been dated, and at each step of an import, a fork or a deletion, so no timer has to win a race. The old connections are closed a second later.

**Test.** `requests_that_waited_for_a_node_through_a_long_pause_are_not_run`.

**Cost.** After such a pause all HTTP clients must connect again, and imports and forks that were under way must be sent again. A pause that the node's clock does not show, and a delay in a proxy or the network, cannot be seen from here.

**Attacked.** Two kinds of request still ran after a pause of any length. One was an operator's, so that an old order to resume a tenant could undo a later suspension. The other was a WebSocket's write, which could land on top of its client's later ones.
Both are now refused, and a paused node closes its WebSockets too (`an_operators_order_that_waited_through_a_long_pause_is_not_carried_out`, `a_sockets_write_that_waited_through_a_long_pause_is_not_run`).
By reading, a node that is short of CPU is taken for paused only if no request and no timer runs for over a second at a time. Its Rust tests fail with the fix undone.

Both scripts were played again after that, and hold. The two tests fail with those checks undone. A later change let an edit of the rules [outlast a pause](older_policy_undoes_edit.md) once more.
