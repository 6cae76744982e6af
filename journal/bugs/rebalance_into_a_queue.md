# rebalance_into_a_queue: a rebalance moved busy databases into the bucket's queues

**Status:** fixed in part. **Kind:** one tenant harms another. **Found by** one run of `hot-range`, in [ranges-of-keys](../ranges-of-keys.md#in-the-lab).

**How it showed.** Beside a flood of creations, a node that was short of CPU assigned new homes. The reads and commits of the databases that moved waited up to 23 s. No answer was wrong.

**Cause.** A database that was being served joined two queues. Its new home held its requests while it waited to read the record, only to learn that the old home still had it.
And after the release, the claim waited for a write behind all the creations.

**Fix.** Unless it has reads to spare, a new home sends requests on to the former home first. The claim of a handover takes no turn: the move has had one at the old owner, while the database still served.

**Test.** `databases_that_move_do_not_join_a_queue_for_writes` and `nor_a_queue_for_reads`, in the simulator's `rebalancing.rs`. Each fails without its half of the fix. `tests/faults/hot-range-moves.toml` shows it [on real nodes](../ranges-of-keys.md#on-quiet-cores).

**Cost.** Up to 24 claims a second from each old owner pass the queue. While reads are short, the wake of a sleeper whose home has changed costs one more hop.

**What failed.** `2f7d7db7` assigned no homes while claims queued. But a node that is short of memory has such a queue too, and then kept its databases.
`too_many_small` left 19 to 44 requests unanswered in six runs of seven with it, and none in four without.

**The test of what is left.** `a_crowd_of_creations_in_a_range_that_is_full_delays_no_wake_outside_it`, in the simulator's `ranges.rs`, is expected to fail.
