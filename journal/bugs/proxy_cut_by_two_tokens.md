# proxy_cut_by_two_tokens: the holder of two tenants' tokens can get a proxy's connection cut

**Status:** open. **Kind:** one tenant harms another.

**How it showed.** A tenant was the first to use a proxy's connection. It then filled the node with connections of its own, and used a second tenant's token on each. The proxy's was the oldest of those, and was cut.

**Cause.** A tenant's shared connections are one holder, whoever shares them.

**Test.** `nor_does_one_that_used_the_proxy_first_and_has_a_second_tenants_token` in the API's `connections.rs`, which is expected to fail.

**What was weighed.** A holder for each set of tenants would tell them apart. But whoever has a few tokens could then split its connections among many holders, and so never be the largest.
