# set_retain_keeps_keyless_node: `fleet set --retain` kept a keyless upgraded node in a fleet with keys

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** After `fleet set --retain 48h`, a keyless first upgraded node stayed through 350 forwarded tokens, and served a stranger.

**Cause.** Any edition but the first passed for an operator's choice about tokens.

**Fix.** The edition no longer counts. A keyless node that is forwarded a token while an earlier node is in the fleet always makes tokens required.

**Test.** `first_upgraded_node_is_lax.py keyless retain`.

**Cost.** A fleet can be opened only once no earlier node with keys is left.
