# failover_needs_bandwidth: a failover is late if its commits take long to read

**Status:** open. **Kind:** broken promise (P5). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In the simulator, a small write after a commit of 14 MiB and a kill waits 24 s at 0.7 MB/s.

**Cause.** A successor reads all of a database's commits since its checkpoint before it serves.

**Test.** `it_takes_a_small_write_in_time_though_that_commit_takes_longer_to_read`, in the simulator's `large.rs`, is expected to fail.
