# gc_intents_full: refused imports stopped every tenant's checkpoints on their node

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** After 4,096 refused imports a calm tenant's deletions, exports, imports and then writes failed.

**Cause.** An upload that is refused or abandoned keeps its GC intent for its epoch and six minutes more, and the list had no shares.

**Fix.** `GcIntent::begin_upload` gives uploads half of the list, and refuses with 429 a tenant that holds a quarter as many places as are left of
that half. Checkpoints and deletions always have the other half.

**Test.** `imports_that_a_quota_refuses_leave_no_layers_and_stop_no_other_tenant`. It fails without the fix, as the script does.

**Cost.** A tenant with about 400 uncleared uploads on one node is refused more there for some minutes. Some thirty such tenants together fill the
uploads' half.

**Attacked.** With the share taken out, the test's calm tenant is refused. By reading, nothing more was found.
