# streams_cut: a stranger's hoard of streams got an honest proxy cut

**Status:** fixed. **Kind:** fairness between tenants. **Found by** the review of `b536d18`.

**How it showed.** A stranger left replies unread up to the node's bound on streams. The next connection to open one, a proxy with writes under way, was cut.

**Cause.** The bound cut whoever came last.

**Fix.** The bound on streams is gone. A stream that a tenant pays for is bounded by that tenant's share. The others are charged to their connections, and the largest holder is cut (`api/src/base/connections.rs`).

**Test.** `a_stranger_who_leaves_replies_unread_is_cut_and_a_busier_proxy_is_not`.

**Cost.** What connections hold now counts in the ledger, up to a quarter of it.

**Attacked.** A tenant that had filled the node made a proxy's connection its own with one request, and that was cut first. A connection is now its first tenant's, and goes last if others have used it
(`a_tenant_that_fills_the_node_does_not_get_a_proxy_cut_by_using_it`). By reading, someone with tokens of two tenants, who is also first on the proxy's connection, [could still get it cut](proxy_cut_by_two_tokens.md). Its Rust tests fail with the fix undone.
