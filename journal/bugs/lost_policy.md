# lost_policy: if `policy` was lost while no node ran, every revoked token worked again

**Status:** fixed. **Kind:** security. **Found by** the review of `b536d18`.

**How it showed.** With one bit flipped in the object, or the object removed, the next node served with no rules, and wrote those over the evidence.

**Cause.** The object existed only once there was a rule, so its absence proved nothing. See also [policy_denied](policy_denied.md).

**Fix.** The first node creates `policy` before `fleet`. A starting node that finds `fleet` and no intact `policy` logs an error and reads again each second. `verify` reports it too. docs/operating.md says how to restore it, or to start afresh.

**Test.** The simulator's `rules_that_are_lost_while_no_node_runs_are_not_taken_for_none`, and `verify_names_each_object_that_is_damaged_or_missing`. It fails without the fix.

**Cost.** Availability: a fleet with no node running stays down until an operator puts the object back. Format: the object always exists. A fleet's first start takes two more round trips. An older copy that is put back was [another bug](older_policy_put_back.md).

**Attacked.** By reading: several first starts at once, and a death between the two creations, are harmless, since both writes are conditional on absence and both objects are read afterwards.
