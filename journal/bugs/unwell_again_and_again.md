# unwell_again_and_again: a node whose route is slow only under load gives up and rejoins without end

**Status:** fixed in part. **Kind:** broken promise (P5). **Found by** a run of an earlier build on 24 machines.

**How it showed.** Three nodes each gave up ten terms or more in ten minutes. Those machines were also short of CPU, so the harm that this did alone is not known.

**Cause.** A node that wants to join is tested while it has no load, so it passes. It then takes all its databases back.

**Fix.** From the third term in a row that it gives up within 45 s, a node stays out for 15 s, doubling up to four minutes (`protocol::relapse`).
It returns at once if the fleet lacks more than one node or a quarter of them, or if none of three peers is serving.

**What a first draft got wrong.** It took any answer to a ping for a peer that serves, so a fleet whose nodes had all given up could have stayed out together. And it never let a node of a fleet of three stay out.

**Test.** `a_node_that_keeps_falling_ill_stays_out_for_longer_and_then_returns`, in the simulator's `health.rs`. The two tests `a_node_that_stays_out_…` show that it comes back when it is needed.

**Cost.** A node whose fault has ended stays out too, for up to four minutes.

**What is left.** Only load shows such a fault, so the node still tries every four minutes, which costs its databases a failover. In a fleet of two it never stays out, since its peer would have nobody to race against.
Two tests in the same `health.rs` are expected to fail: `a_node_that_keeps_falling_ill_stays_out_of_a_fleet_of_two_as_well` and `a_node_that_kept_falling_ill_returns_soon_once_its_fault_has_ended`.
