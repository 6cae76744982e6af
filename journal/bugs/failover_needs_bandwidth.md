# failover_needs_bandwidth: a failover is late if its commits take long to read

**Status:** open. **Kind:** broken promise (P5). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In the simulator, a small write after a commit of 14 MiB and a kill waits 24 s at 0.7 MB/s.

**Cause.** A successor reads all of a database's commits since its checkpoint before it serves.

**Test.** `it_takes_a_small_write_in_time_though_that_commit_takes_longer_to_read`, in the simulator's `large.rs`, is expected to fail.

**A slow sealer keeps the others away.** [On many machines](../where-the-time-goes.md#where-a-zones-seconds-go), a node with a slow route took 24 s over a seal, where most of its peers took about 1. It tells them to wait for as long as its requests are answered (`protocol::seal_progress`).
That is right if they share its link, and wrong if only its own is slow.
`so_is_one_whose_route_is_merely_narrow`, in `congestion.rs`, is expected to fail: a busy sealer with 1.5 MB/s takes over 30 s. The test before it gives that sealer no route at all, and passes, since a peer then steps in.
The sealer must be strained by its own commits. An idle one on a narrow route gave up as unwell, and the seal took 8 s.
