# quota_charge_too_high: a fault can leave a tenant charged for storage that it has freed

**Status:** open. **Kind:** false refusal.

**How it showed.** A database of 1 MB was emptied, and its node killed at once. After a wake and a sleep the tenant was still charged the megabyte.

**Cause.** A refund is sent only after the smaller state is durable, and nothing sends it again if its node dies first. `roost tenant recount` mends the charge.

**Fix.** None has been tried. An owner could state the true size at each wake or sleep.

**Test.** `a_refund_is_made_although_its_node_died_first`, in the simulator's `tenants.rs`, is expected to fail.
