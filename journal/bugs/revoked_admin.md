# revoked_admin: a revoked admin token undid its own revocation

**Status:** fixed. **Kind:** security. **Found by** the review of `b536d18`.

**How it showed.** The holder kept two changes of the rules waiting for their bodies. Once revoked, it sent them: one gave the revocation an expiry in 1970, and the next dropped it.

**Cause.** A token was judged when its request arrived, and each route had to remember to judge it again. A second revocation also replaced the first one's expiry.

**Fix.** A `Caller` carries what it was admitted on, and one function, `Policy::authorize`, judges that. The HTTP layer asks after a request's body. A database's owner asks before it runs a request, and just before it publishes a commit or replaces
the database, so a write that waited for the writer's turn is stopped too. An edit of the rules is judged by the revision that its compare-and-swap replaces, which leaves no race. A second revocation keeps the later expiry.

**Test.** `a_revoked_admin_changes_no_rule_with_a_body_that_it_held_back`, `a_second_revocation_never_shortens_the_first`, and the simulator's `a_write_that_waits_at_its_owner_does_not_commit_once_its_sender_is_stopped`.

**Cost.** A few look-ups for each commit, and up to 9 bytes in each call between nodes. An edit that loses its swap to its own sender's revocation gets 504, since its write may have landed.

**Attacked.** Every route was read for a wait after its last check. A replacement could still wait for a GC intent, so its check now follows that wait; no test shows the difference. A COMMIT that a revocation stopped, and that is sent again with a new token, is rightly told that it was lost
(`a_commit_that_a_revocation_stopped_is_not_acknowledged_to_a_new_token`). A read that is already running is still answered, as documented. Its Rust tests fail with the fix undone.

A second attack found [stopped_caller_creates](stopped_caller_creates.md). On three real nodes, 42 writes were then stopped by a revocation, a suspension or a key's removal while they waited for the writer's turn or had a transaction open:
pipelines, scripts, cursors, sockets and their cursors, at the owner and forwarded. None committed.
