# witnessed_overload_ends_late: a backlog of default reads can take over a tenth longer than its work

**Status:** fixed. **Kind:** a missed bound of a scenario. **Found by** playing the simulator's `cpu.rs` with the default read again.

**How it showed.** One database was offered three times its capacity. In three seeds the backlog took 1.095 to 1.109 times its work, where the bound is 1.1. Quick reads take 1.01. Over 60 databases the default takes 1.099, which passes with no margin.

**Cause.** The owner ran dry. A default read keeps its place until a segment lands, so answers come late and in batches. The window of retries swung, and its target of 50 ms left too little work for the gaps.

**Fix.** [Windows move by the round trip, and retries aim at 75 ms](../windows-and-round-trips.md).

**Test.** `so_does_one_whose_reads_wait_for_a_witness` plays 20 seeds, and was expected to fail.

**What failed.** Measuring the capacity with default reads and 33 clients. One database then took 1.06 to 1.08. But for 60 it gave far too low a capacity, so the bound asked nothing. At that lower load a neighbour's commit once waited 2.6 round trips, where 2 are allowed.
