# smaller_successor: after a failover to a node with less memory, a database took no write for minutes

**Status:** open. **Kind:** broken promise. **Found by** a tester of the core.

**How it showed.** With real nodes, an owner of 4,096 MiB took 150 keyed writes with replies of 1 MB, and was killed. On a successor of 512 or 1,024 MiB reads worked, but the smallest write still got 429 after 100 s.
Nothing was lost. With nodes of one size it did not happen.

**Cause.** A database keeps those replies in memory for ten minutes, within a share of its node's. A successor must take them all, and is then over its own share, so it refuses every commit until they expire.

**Test.** `a_database_with_many_kept_replies_takes_writes_on_a_smaller_node` in the simulator's `memory.rs` is expected to fail.

**What failed.** No fix was built. Letting small commits through would let a database that is over its share grow, at its neighbours' cost. Reading old replies from their layers only when a repeat asks for one would do, and is left to try.
