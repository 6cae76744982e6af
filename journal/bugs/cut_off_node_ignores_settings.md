# cut_off_node_ignores_settings: a keyless node that was cut off from the bucket kept the fleet open

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** The fleet came to require tokens. 40 s later that node still forwarded requests with none, and their owner committed them.

**Cause.** Settings travelled only through the bucket, and only the node that took a request applied them.

**Fix.** A node that asks a peer for the rules, because the bucket does not answer, is given the settings too. And an owner that knows tokens to be required refuses a caller that has none. The refusal can be retried, since it may be the owner that has not yet heard of a loosening.

**Test.** `a_keyless_node_that_is_cut_off_from_the_bucket_is_refused_by_its_peers_and_learns_why`.

**Cost.** A keyless node that starts just after `--tokens optional` waits up to 5 s for its peers.
