# quota_not_measured: `roost tenant quota` succeeded without measuring, and the tenant passed its quota

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the operator's tools.

**How it showed.** Behind a load balancer, with one node paused for 2.5 s, a tenant with three databases was given a quota of three. The command showed none stored, and a fourth could be created.

**Cause.** The command asked `GET /tenants` whether there was now a quota to measure for. A node answers that from memory, and this one had not heard yet.

**Fix.** That question is gone. The command asks for the recount, which reads the rules from the bucket and says if there is nothing to measure.

If the node died after the change, the command also passed on the recount's error as its own: exit 5, "not executed", with the quota in force. It now exits 1, and says that the quota is set.

**Test.** `a_new_quota_is_measured_though_a_node_has_not_heard_of_it` and `a_quota_that_was_set_is_not_called_unexecuted_if_its_recount_fails`, in `client_commands.rs`.

**Cost.** None.

**What failed.** Nothing.
