# smaller_successor: after a failover to a node with less memory, a database took no write for minutes

**Status:** fixed, except for layers that an earlier build wrote. **Kind:** broken promise. **Found by** a tester of the core.

**How it showed.** With real nodes, an owner of 4,096 MiB took 150 keyed writes with replies of 1 MB, and was killed. On a successor of 512 or 1,024 MiB reads worked, but the smallest write still got 429 after 100 s.
Nothing was lost. With nodes of one size it did not happen.

**Cause.** A database keeps those replies in memory for ten minutes, within a share of its node's. A successor must take them all, and is then over its own share, so it refuses every commit until they expire.

**Fix.** Large replies stay in their layers behind a [key table](../kept-replies.md), and are read when a repeat asks for one.

**Test.** `a_database_with_many_kept_replies_takes_writes_on_a_smaller_node` in the simulator's `memory.rs`, which was expected to fail, and its `key_tables.rs`.

**Under a storage quota** there were no key tables, since memory is all that bounds such a tenant's replies. Now the owner writes the tables, but keeps its own replies in memory as well. So the bound stays, and a successor reads only the keys.
The test is `a_smaller_successor_takes_writes_beside_such_replies_under_a_quota_too`, which was expected to fail. Counting replies against the quota was rejected: it would refuse writes that fit today.

**Cost.** After a change of owner, the inherited replies are outside the tenant's memory for the rest of their ten minutes. A database gets no more tables once it has 256 MiB behind them, which bounds that. No test reaches this limit.

**What is left.** Under a quota, a database whose own replies fill its share of memory, or 256 MiB, still takes no write until some expire. A restore or an import is refused beside 256 MiB of replies, or [fewer on a small node](replies_refuse_restore.md).
`a_database_under_a_quota_takes_writes_though_its_replies_outgrow_its_share_of_memory`, in `key_tables.rs`, shows the first, and is expected to fail.
