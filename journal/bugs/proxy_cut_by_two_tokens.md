# proxy_cut_by_two_tokens: the holder of two tenants' tokens could get a proxy's connection cut

**Status:** fixed. **Kind:** one tenant harms another. **Found by** an attack on the fix of [streams_cut](streams_cut.md).

**How it showed.** A tenant was the first to use a proxy's connection. It then filled the node with connections of its own, and used a second tenant's token on each. The proxy's was the oldest of those, and was cut.

**Cause.** A shared connection counted for its first tenant, whoever else used it.

**Fix.** It counts for whichever of its tenants holds least, in all the connections that it has used. So the holding that it is part of is never larger than what its calmest user has used.
Someone with tokens of *k* tenants can split its connections into *k* holdings, as it always could with a token on each. A connection remembers 32 of its tenants, chosen by a keyed hash.

**Test.** `nor_does_one_that_used_the_proxy_first_and_has_a_second_tenants_token`, in the API's `connections.rs`.

**Cost.** A hash for each request, up to 256 bytes for each connection, and a second pass when choosing whom to cut.
