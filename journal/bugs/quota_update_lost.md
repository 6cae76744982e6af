# quota_update_lost: `roost tenant quota` undid a limit that another operator had just set

**Status:** fixed. **Kind:** lost data. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Three commands set three different limits at once. All succeeded, and one limit was left.

**Cause.** The command read the quota from one node, changed it, and sent back the whole.

**Fix.** It sends only what it changes, as a `PATCH`, which the node applies within its compare-and-swap.

**Test.** `operators_who_set_different_limits_at_once_undo_none_of_each_others`. It fails without the fix.

**Cost.** Protocol: the command needs a node that knows `PATCH`, and gets 405 from an older one.

**Attacked.** On real nodes, the released command still set a quota on this build's, and this command got a clear error from the released node and changed nothing. The rest was read, and nothing was found.
