# quarantine_loses_tenant: tokens that named only a scope were quarantined with the operators

**Status:** fixed. **Kind:** false refusal. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Two tokens for one database each crashed a node with one request. That request was then refused to a token for a prefix, which is another tenant.

**Cause.** The evidence of a crash took a caller with no subject for one with no tenant. Tokens that name neither were later made one subject, for the sake of their repeats.
Their crashes then counted against no tenant, and their histories were held for admins too.

**Fix.** The caller says whether its token has a tenant.

**Test.** `two_agents_cannot_get_an_applications_request_held`, on real nodes. It fails without the fix.

**Cost.** Protocol: one more byte in a request between nodes.

**Attacked.** By reading only. The release of a WebSocket's stream drops the caller's admission, but keeps `has_tenant`, so a crash there counts against the right tenant.

A later attack found that a token whose scope is also a database's name [counted as two tenants](quarantine_counts_tokens.md).
