# A rebalance moves busy databases while writes queue for the bucket

A node that is short of CPU assigns new homes whatever the bucket is doing. Each move then writes the database's record twice, behind whoever else waits for that range of keys.
Beside a flood of creations, another tenant's reads and commits waited up to 23 s. It was seen once: [ranges-of-keys](../ranges-of-keys.md#in-the-lab) has the run. No answer was wrong.

`moves_per_home` already holds back the moves that maintenance begins. `database/rebalance.rs` should also decide nothing while clients wait for the bucket's writes.

**Tried, and taken back.** `2f7d7db7` assigned no homes while claims queued. But a node that is short of memory has such a queue too, and then kept its databases.
`too_many_small` left 19 to 44 requests unanswered in six runs of seven with it, and none in four without. A fix must tell the two queues apart.
