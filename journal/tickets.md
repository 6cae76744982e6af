# Tickets: one queue at the owner

**Status:** built. It replaced the four lanes with their windows, the patient queues and the table of unanswered requests. [The manual](../docs/internals/scheduler.md#cpu) has the rules.

## The problem

A fleet at 70% of its CPU took 39 s to answer every request after a stall of 10 s, and a herd of wakes held up the other databases for 24 s. [The diagnosis](faults-at-peak.md) found faults of scheduling, and no lack of CPU.
Each door guessed the owner's queue through four windows, a retry had no age, and equal shares left the busiest databases to the end.

## The design

Only the owner sees a whole backlog and knows when it has time. Only a door can hold a request cheaply. So the request stays at its door, and the owner gets a ticket for it, in a batch.
The owner needs no window for each door and no floor that depends on the fleet's size. A retry through another door meets its first copy there, so doors need not tell each other anything.

Weighed and not built:

- *Holding the calls themselves at the owner.* Every attempt would cost a forward, and after a stall of 10 s there are over three attempts for each new request.
- *Grants to each door,* as in [the first design](one-way-in.md#the-design). Ages would still have to travel between all doors, and would arrive after the retry.
- *Equal shares with the oldest first in each.* By arithmetic the hottest of 800 databases then waits about 25 s. Hence turns for age, of which one tenant gets at most an eighth of the owner's time.
- *The oldest first, always.* If clients give up at some age, the head of the queue settles just there, and every answer comes too late.

## On real nodes

Four nodes with one core each, on a quiet 32-core AMD EPYC VM, in the `quick` profile, with four fleets side by side. The rates were 0.78 of the workloads', which took 62 to 72% of the CPU, and the runs lasted 40 s.
Old is `23c4db2b`, run once. New is the same with tickets, on three seeds, before the last changes [below](#what-failed). No run had a violation or sealed a healthy node.

| | old | new | mark |
|---|---|---|---|
| `busy-stall`: longest wait, s | 39.2 | **15.3**, 14.4, 14.3 | 15 |
| `busy-kill`: longest wait, s | 11.9 | 4.2, 2.5, 2.8 | 10 |
| `wake-herd`, at its own rates: the agents' commit p99, s | 24.2 | 0.95, 0.88, 0.82 | 1 |
| the same for interactive transactions | 28.0 | **1.10, 1.17,** 0.97 | 1 |
| the herd's own longest wait, s | 34 | 19, 18, 18 | |
| `busy-stall` at 1.3 times those rates, 75 to 90% of the CPU | | 16.4 s, and none unanswered | none |
| `overload-small`, cut to 60 s: commits a second; unanswered; largest node, MiB | 545; 176,093; 814 | **269; 220,916; 2,356** | no collapse |
| `neighbours` on 6 cores, cut to 20 + 40 s: commit p99, ms; attempts refused | | 338; 0 | 400; 0 |
| the same: wake p99, s | | **8.8** | 1.2 |

- **`overload-small` collapses as before, and further.** Reading attempts of 1 s fills the one core. The old door knew a retry by its head, and refused it without its body. This one waits for every body.
- Two runs of `busy-stall` refused 12 and 16 attempts with 429. We did not find out why.
- In `neighbours`, the plot has commits that waited for seconds only at the very start. At that time one tenant's wakes counted against another's, which was then mended.

`tests/upgrade` passed with an earlier build of this on six cores, with a longest wait of 2.4 s. A run before it, whose fleet and generator got about one core together, had 283 slow failovers and 27,769 requests unanswered. No old build was run on so little.

## What failed

The simulator's scenarios found each of these. In them a poll costs up to 1.5 ms, so whatever waits in the runtime's own queue matters far more than on a real node.

| first try | what happened | now |
|---|---|---|
| A tenant is late once one of its calls has ended after a long wait | In a crowd nothing ended, and the owner was sealed | A slow queue for the CPU is a crowd at once |
| A seat stops counting after 400 ms | Calls that lay in the runtime's queue let more in, without end | One that has not arrived counts for 2 s |
| Only seats in the CPU's queue count | Writers that wait for their database's turn were a hidden queue of 160 | All count while the CPU has a queue |
| Each client that leaves gives four turns to the newest | By arithmetic a tenth that leave take three turns in ten. On real nodes that were short of CPU, the longest wait was 57 s beside a median of 20 | Only past a third |
| Sleepers get one turn in eight | On the same nodes the agents' p99 was 9.6 s | One in 32 |
| A database may hold 4,096 in a flood | Its neighbour waited 320 to 400 ms, of 300 | 256 more than all others together |
| Every ticket is sent after a short pause | Messages took much of the owner's time | Only a newcomer's; the rest wait for the next answer |
| *After the runs above:* wakes are counted one by one | One tenant's 1,500 deletions kept every other's wake out | Tenants are counted |
| A database with no seat is a sleeper | One that was being moved waited behind a flood of creations | Not if its last home is a good guess |
| Any client that leaves a silent owner makes its door hold requests | It is the suspect in two scenarios of partitions, which were late | Only one that leaves within a second |

Two rules were added on a guess, and the scenarios then passed without them too. A ticket is not called just before its client is expected to leave, which took the wasted calls in one trace from about 12% to 3%.
And writers that hand on their turn may overdraw the CPU's budget only once between two queued turns. Neither was measured alone on real nodes.

`an_overload_of_many_databases_ends_when_its_work_is_done_and_spares_their_neighbour` failed with a message of news for every four calls, which the runs above had: its neighbour waited 200 to 240 ms, of 200 allowed, and a trace showed up to half of that at its door. With one for every two it passes at each of the four sizes of window that we tried.

## What it costs

- **A database's new requests wait behind its own backlog.** Before, they went first and the backlog waited. Scenarios that asked for that now ask it only of tenants that have no backlog, and three that were expected to fail are gone. In their first runs with tickets, half of the new commits waited over a second.
- In a crowd, a calm tenant's request takes one more round trip between nodes.
- A door cannot hold back its calls to an owner of `aa27ec44`, so an overload during that upgrade is borne less well.

## What is left

- `overload-small`: refuse a keyed request from its head in a flood. `stall-busy`, `overload-many`, `overload-all` and `spike` have not been run. In a large fleet of small nodes few tickets share a message.
- One tenant's herd of wakes is limited only by its share of the bucket, since a wake's CPU is in no queue.
- The owner's tickets are bounded by its doors' room, and are not in the memory ledger. Memory is still reserved at the door and again at the owner.
- The path has grown, by [this count](one-way-in.md#the-baseline), from 19,154 lines and 326 constants to 19,873 and 322. The mark is 14,000 and 220.
