# quarantine_counts_tokens: a tenant with many tokens can end any number of nodes

**Status:** open. **Kind:** crash.

**How it showed.** Five tokens of one tenant each ended a node with a statement of its own, where one token is held after at most four. It takes a crash in SQLite, and none is known today, so the test uses a deliberate one.

**Cause.** A crash's evidence names the token, and not its tenant.

**Fix.** None has been tried. Holding a whole tenant would also let one of its agents stop all the others, so its bound needs thought.

**Test.** `a_tenant_with_many_tokens_ends_no_more_nodes_than_one_token_could`, in the fleet's `quarantine.rs`, is expected to fail.
