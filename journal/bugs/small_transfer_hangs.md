# small_transfer_hangs: a small transfer hung for minutes on a node that was cut off from the bucket

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** An export, a restore and a fork of an earlier state each got 503 after 180 s.

**Cause.** Reading the history had a fixed limit that suited the largest span. A fork's note for its pin had no limit at all.

**Fix.** The bucket must first answer within 20 s of the request's arrival. After that, [progress decides](../limits-by-progress.md).

**Test.** `tests/repro/small_transfer_hangs.py`, and `small_transfers_through_a_node_that_is_cut_off_from_the_bucket_end_in_time` in the simulator.

**Cost.** A transfer of under 20 MiB outlasts a shorter stall than the 60 s that it did.
