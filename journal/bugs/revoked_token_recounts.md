# revoked_token_recounts: a recount went on after its token had been revoked

**Status:** fixed. **Kind:** security. **Found by** [an attack on revocation and refusals](../attack-on-the-sandbox-and-revocation.md).

**How it showed.** In the simulator, a recount waited for a database's record while its token was revoked. It then deleted the tenant's damaged ledger, which might have been repaired, and wrote a new one.

**Cause.** The token was judged on arrival, and all that followed was done in the node's own name.

**Fix.** The operator is judged again once the databases have been measured. A damaged ledger is deleted in the operator's name, so that is checked [as any deletion is](revoked_token_salvages.md).

**Test.** `a_recount_that_waits_spares_a_damaged_ledger_once_its_token_is_revoked`, in the simulator's `tenants.rs`. It fails without the fix.

**Cost.** None.

**Limits.** Measurements that are already on their way to the ledger are written. They are true, and a node's own audit writes the same.

**What failed.** Nothing.
