# revoked_token_binds_key: a request that was stopped while it waited could still bind its key, or note `foreign_keys`

**Status:** fixed. **Kind:** broken promise (D77). **Found by** [an attack on revocation](../attack-on-the-sandbox-and-revocation.md), by reading. It was left at first, since no row changes.

**How it showed.** In the simulator, a write waited for the writer's turn while its token was revoked, and its database then had one more commit.
Keys and that note belong to a token's subject, and so outlast the token. A stopped request could thus decide what a repeat with a new token is told, or let that token's `DROP TABLE` cascade.

**Cause.** The token was judged again before a request's pages were committed, but not before a record with no pages.

**Fix.** It is judged in `OpenDatabase::commit`, through which both go.

**Test.** `nor_does_it_bind_its_key_or_leave_a_note_of_foreign_keys`, in the simulator's `tenants.rs`. It fails without the fix.

**Cost.** None. Such a request gets 401 or 403 in place of its other refusal.

**What failed.** Nothing.
