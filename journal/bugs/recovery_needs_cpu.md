# recovery_needs_cpu: a fleet with little CPU to spare is late to work off a fault's backlog

**Status:** open. **Kind:** broken promise (P5). **Found by** the lab's workloads, on few cores.

**How it showed.** `brownout` waited 45.7 s, `hot-kill` 32 and `partitions` 21.9.

**Cause.** The backlog and its retries get only the CPU that new requests leave.

**Test.** `a_fleet_with_little_cpu_to_spare_has_served_a_stalls_backlog_within_20_s`, in the simulator's `overload.rs`, is expected to fail. It plays a stall of 15 s, and not a failover. With an eighth less load it passes.
