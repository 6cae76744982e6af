# cold_start_late: after a restart of every node, databases with layers are late

**Status:** fixed in format 5 by [wills](../wills.md), but for a second restart within about a minute. **Kind:** broken promise (P5). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** At S3's limits for 60,000 databases, 379 of 3,000 were late in the best run.

**Cause.** Each needs a claim and [about two reads](../takeover-in-format-4.md). [A count of the requests](../whole-restart.md) shows that 20 s takes a new format, and has a design.

**Test.** `databases_with_layers_are_back_in_time_after_a_restart_with_empty_disks`, in the simulator's `cold_pages.rs`, has 300 databases and their part of S3's limits. Without wills the last waited 24 s. `tests/repro/small_fault_workload.py` plays it on real nodes.
