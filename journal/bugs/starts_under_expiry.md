# starts_under_expiry: a node served from a bucket that it knew would delete its objects

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** A starting node that found a lifecycle rule over the fleet's objects logged an error, and went on acknowledging writes.

**Cause.** It was a choice: stopping does not stop the rule. But a log line is easily missed, and the loss comes months later.

**Fix.** The node looks at the settings beside its probe, and exits if a rule expires or archives the fleet's objects, unless it has `--allow-expiry`. Versioning and Object Lock lose nothing, and are still only logged.

**Test.** `a_node_does_not_start_on_a_bucket_with_an_expiry_unless_told_to`. It fails without the fix.

**Cost.** Availability: after such a rule is added, nodes that restart stay down until it is removed or the flag is given. A start waits up to 3 s for a store that is slow to tell its settings. A rule that is added later [stops running nodes too](expired_seal_lets_owner_back.md).

**Attacked.** A stall of the bucket for the first 4 s let the node serve for good, and a busy machine could have failed the test in that way. Now a node that learns of the rule late drains and exits. The test plays that too, and failed before.

So did errors in place of a stall: the node gave up after 1.4 s of 503s, and took the rules for unknown. It now asks for half an hour, with doubling pauses. The test plays that as well, and failed before.
The cost is that a store which always answers that question with a 5xx makes each start wait the whole 3 s.
