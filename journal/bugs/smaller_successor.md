# smaller_successor: after a failover to a node with less memory, a database took no write for minutes

**Status:** fixed; open under a storage quota, and for layers that an earlier build wrote. **Kind:** broken promise. **Found by** a tester of the core.

**How it showed.** With real nodes, an owner of 4,096 MiB took 150 keyed writes with replies of 1 MB, and was killed. On a successor of 512 or 1,024 MiB reads worked, but the smallest write still got 429 after 100 s.
Nothing was lost. With nodes of one size it did not happen.

**Cause.** A database keeps those replies in memory for ten minutes, within a share of its node's. A successor must take them all, and is then over its own share, so it refuses every commit until they expire.

**Fix.** Large replies stay in their layers behind a [key table](../kept-replies.md), and are read when a repeat asks for one.

**Test.** `a_database_with_many_kept_replies_takes_writes_on_a_smaller_node` in the simulator's `memory.rs`, which was expected to fail, and its `key_tables.rs`.

**What is left.** Under a storage quota a database's replies stay in memory, since nothing else bounds what they take in the bucket. Letting small commits through
would let a database that is over its share grow, at its neighbours' cost.

**The test of what is left.** `a_smaller_successor_takes_writes_beside_such_replies_under_a_quota_too`, in the simulator's `key_tables.rs`, is expected to fail.
