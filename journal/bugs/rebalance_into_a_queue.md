# A rebalance moves busy databases while writes queue for the bucket

A node that is short of CPU assigns new homes whatever the bucket is doing. Each move then writes the database's record twice, behind whoever else waits for that range of keys.
Beside a flood of creations, another tenant's reads and commits waited up to 23 s. It was seen once: [ranges-of-keys](../ranges-of-keys.md#in-the-lab) has the run. No answer was wrong.

**Fix.** Maintenance already put off its moves while claims queue. But a new home must read a database's record before it can pass a request on. So by the same test, a node now assigns no home, and offers to take none.

**Test.** `no_home_is_assigned_until_a_flood_of_creations_has_ceased_to_queue_for_the_bucket`, in the simulator. Real nodes were not run again.

**Cost.** A node that is short of CPU stays so for as long as the flood lasts.

**What is left.** By reading, homes that change because a node joins meet the same queue.
