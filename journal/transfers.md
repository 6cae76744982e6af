# A transfer pays for what it holds

## The problem

An audit with one greedy tenant beside a calm one found three breaches of P6.

- A node had 32 turns for imports, 32 for exports and 4 for copies, given in order of arrival. Forty uploads that sent 16 bytes and stalled got all of the calm tenant's imports refused. Unread exports did the same.
- A fork was charged 43 MB, an import 32 more than its buffers, and an export 10, whatever the file's size. A database counts nine times against the threshold, so a fork of 30 KB was refused beside any large holder.
- Two tenants of one database shared its 64 running requests, and whoever wrote last was charged for all of its kept replies.

## What was chosen

**No limit for the node.** A fair queue in front of the same turns would not have helped, because a client decides how long it keeps one: the queue can choose who is next, but nobody leaves.
Memory is bounded by the ledger, the bucket by its queues, and checking a file by the offload queue. That leaves the disk and the background threads, for which each tenant has turns of its own.
A ledger for the disk would be better than a count, but a node is not told how much disk it may use for uploads.

**Charge by size, and shrink what only saves time.** Charging by size alone would still refuse a file of 20 MB on a small node, and let an export get its own database's SQL refused.
So read-ahead, slices and the spool's blocks are taken only while as much again is left. Slices shrink to an eighth and no further, since every later wake reads the index of each.
The flat charge was also too low for a file of over 2 GB, whose slices are larger.

**One charge for each writer.** `SplitCharge` puts growth down to the tenant that caused it, and refunds all in proportion. An owner on each idempotency record would be exact, but would have to be stored to survive a sleep.
Commits and replies are split apart, or each checkpoint of the calm tenant's commits would pass it a part of the guest's replies.

**Commits are such a buffer too.** The audit later saw a database that wrote 200 KB a second refused for its own uncheckpointed commits. Memory is taken back by tenant, and a database meets its threshold sooner.
It is now checkpointed once they could not double. That alone did not stop the refusals in the audit, perhaps because a large checkpoint waits for memory while small ones keep its reserve in use.
They stopped when the ledger no longer weighed the databases of a small tenant. The early checkpoint stays for tenants that are larger than that.

## Mechanisms

| | | a scenario that fails on the old code |
|---|---|---|
| removed | three pools of turns for the node, with five sizes; three flat charges; the move of all of a database's writes to its last writer | |
| added | one pool of turns for each tenant and database, with two sizes and the same wait | `a_tenants_stalled_uploads_get_only_its_own_transfers_refused` |
| added | charges by size | `a_small_database_can_be_moved_on_a_node_whose_memory_another_tenant_has_filled` |
| added | `BUFFER_HALVINGS` | `a_database_that_is_large_for_its_nodes_memory_is_moved_through_smaller_buffers` |
| added | `SplitCharge` | `a_guests_kept_replies_are_not_charged_to_the_next_tenant_that_writes` |
| added | a checkpoint when commits could not double | `a_steady_writer_is_checkpointed_before_its_own_commits_can_get_it_refused` |
| changed | running requests are counted for each tenant | `a_guests_runaway_queries_do_not_stop_another_tenant_of_their_database` |

No run has shown that the turns which remain are needed, or that 16 and 4 are the best sizes. They stay because nothing else bounds a tenant's files on the disk.
[guarantees.md](../docs/internals/promises.md#known-gaps) says what is still shared.
