# repeat_told_not_executed: a repeat of a committed write was told that the request was not executed

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** With `RETRY`, `OVERLOADED` and `RATE_LIMITED`, and with a revoked token or a suspended tenant.

**Cause.** The messages and the documents spoke for the request, where the node knew only of one copy.

**Fix.** They say "this copy", and that it must be sent again with the same key. No more is possible: a node that is cut off from the bucket cannot learn what an earlier copy did, and one whose token is refused must not be told. A refusal that does speak for the request now follows a look for its record, and binds its key.

**Test.** `a_node_that_cannot_look_for_an_earlier_copy_speaks_only_of_this_one`, in the simulator's `repeats.rs`.

**Cost.** None.

**Attacked.** Only by its script, which holds.
