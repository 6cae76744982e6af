# streams_cut: a stranger's hoard of streams got an honest proxy cut

**Status:** fixed. **Kind:** fairness between tenants.

**How it showed.** A stranger left replies unread up to the node's bound on streams. The next connection to open one, a proxy with writes under way, was cut.

**Cause.** The bound cut whoever came last.

**Fix.** The bound on streams is gone. A stream that a tenant pays for is bounded by that tenant's share. The others are charged to their connections, and the largest holder is cut (`api/src/connections.rs`).

**Test.** `a_stranger_who_leaves_replies_unread_is_cut_and_a_busier_proxy_is_not`. The Rust test is of new code, so only the script was seen to fail without the fix.

**Cost.** What connections hold now counts in the ledger, up to a quarter of it.
