# connections_taken: a stranger took all of a node's connections

**Status:** fixed. **Kind:** security, hang. **Found by** the review of `b536d18`.

**How it showed.** Beside 8,212 silent connections, a write got no answer.

**Cause.** The listener waited for a free place, and idle connections lasted for up to three minutes.

**Fix.** A node keeps a place free by cutting the connections of whoever has most. Strangers are one holder, who counts eight times and loses its oldest first. A tenant loses its idle ones first.

**Test.** `places_are_taken_from_the_oldest_stranger_and_then_from_the_largest_tenants_idle`.

**Cost.** A tenant that alone fills a node with busy connections now has its oldest cut, with their requests in doubt, where its newest used to wait.

**Attacked.** When memory was short, the largest stranger was cut first, and that was an honest client in its TLS handshake, beside a crowd of idle ones that held a little less. Sizes now count in steps of 256 KiB, and within a step the oldest goes first
(`a_newcomers_handshake_outlasts_older_strangers_that_each_hold_less`). Its Rust tests fail with the fix undone.

A connection that several tenants share was its first tenant's, and the last of that tenant's to be cut. So whatever a greedy neighbour made a proxy's connection hold got all of a calm tenant's own connections cut first.
Shared connections are now a holder apart (`what_a_proxy_holds_does_not_get_its_first_tenants_own_connections_cut`, which failed before). A tenant that has used a proxy first, and marks its own connections as shared with a second token, can [still](proxy_cut_by_two_tokens.md) get that proxy's cut.
