# The rules on memory: what runs can finish, and nothing is read before it is charged

Independent testers showed that [the ledger](memory.md) erred both ways. It stopped a hot database on a node that was mostly empty ([hot_database_starved](bugs/hot_database_starved.md), [backlog_jams_hot_database](bugs/backlog_jams_hot_database.md), [rival_inserts](bugs/rival_inserts.md)).
And it let a replay take a node 40 to 65% past its limit ([replay_outgrows_node](bugs/replay_outgrows_node.md), [sweep_outgrows_node](bugs/sweep_outgrows_node.md)).

## A hot database's part

On a node of 1,536 MiB, a tenant's commits and records settle at 441 MB, with 119 free. One database may then hold (8 × 119 − 441) / 24 = 21 MB, and a hot one's keys alone take 29. The first three options were weighed on paper only.

| option | verdict |
|---|---|
| A lower weight for all that a database holds | One runaway could then starve its tenant's other databases at once. |
| Count others' uncheckpointed commits as free | No wait and no extra checkpoint. But while the bucket stalls they are not free, and a few greedy databases would vouch for each other. |
| Only checkpoint others on demand | It frees nothing if they hold records, or commits of under 256 KB. And on a node of 256 MiB the keys pass a database's part even when it is alone. |
| **Keys weigh 2, and others are checkpointed on demand** | Keys grow by 48 KB a second, so taking memory back keeps up with them. The checkpoints serve large commits. |

The demand is one number, by which maintenance's plan is lowered, and it fades over some tens of seconds. A queue of waiters would be exact, but a large commit that waits holds its pages. Databases with under 256 KB of commits are still not checkpointed for it.

## The backlog

The first rule let a request in only if all of its database's requests could double. A scenario with a crowd of repeats then had one refused, because three that were running held nearly all of the part.
What runs will end, so it is room and no backlog. The ledger now counts apart what requests held on arrival.

Once requests no longer counted against writes, the kept last replies of ended streams grew until the next read had no room. They are optional, so they now leave that room.

## Rivals

A first idea was a token, whose holder waits until it is alone. But a request's body is charged on the node that routes it, so two holders on two nodes would wait for each other. A large request therefore tolerates others, and only the largest waits.

## Replays

Sizes come in three steps: runs from a pack's index, large commits from the pointers in those runs, and the unpacked size from the commits themselves. To wait at one step while holding the last can deadlock.
So a replay that is refused at the first two begins again with nothing, at the cost of reading its runs twice. The third needs only the CPU, so those that find no room for it go one at a time.

| one commit of 50 MB, on a node of 256 MiB | peak, MiB |
|---|---|
| before | 362 |
| spilled and not borrowed; commits freed as they are decrypted; history written before the layer; the allocator keeps nothing | 312 |
| and history encoded straight into its object | 217 |

What is left is [replay_exceeds_small_node](bugs/replay_exceeds_small_node.md).
