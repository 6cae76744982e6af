# operators_outgrow_the_node: thousands of an admin token's requests took a node to four times its `--memory-mb`

**Status:** fixed. **Kind:** crash, security. **Found by** a tester of the operator's tools.

**How it showed.** With 2,000 rules, 3,000 changes at once took a node of 512 MB to over 2,000. And 4,000 listings or records at once took it to over 900, with a token that may only read. Under a cgroup's limit that ends the node.

**Cause.** Each holds its own copy of what it has read from the bucket. Nothing charged that, or bounded how many ran.

**Fix.** A node runs [four of a token's changes](revocation_never_announced.md) at a time, and apart from those four of its listings, records and recounts. The rest wait before they have read anything.

**Test.** `few_of_one_tokens_listings_and_records_are_read_at_once_and_they_hold_up_nothing_else` in the simulator's `tenants.rs`. It fails without the fix.

**Cost.** One that has waited 15 s gets 503. So do a token's listings and records while it is being revoked.

**Limits.** The bound is for each token, or each address in a fleet without keys. Whoever can sign admin tokens is trusted.

**What failed.** Nothing else was tried.
