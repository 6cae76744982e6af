# Hot databases: a quarter of the CPU, and cold pages

**Status:** the changes for [cold pages](#cold-pages) are built. Those for the CPU are a trial that is in the history, and not in the product: the commits "Give busy databases a quarter of the CPU, and hold less in a deluge" and "End the burst only of a tenant whose tickets still wait".

A database that takes a thousand writes a second runs them one after another. So whatever holds it up for a moment leaves it a backlog, and every rule that gives it one share among thousands keeps that backlog.

All runs are on a busy machine of 32 cores. *Before* is `34eba81b` in the `quick` profile, and *after* is the slower `dev` profile.

## Beside a crowd

At the customer's peak, [with a third of the cores idle](where-the-time-goes.md#peak-again-with-peeks-tickets-and-the-catalogue), a hot database's commit p99 was 412 ms. In the owners' samples of that run, the two that we read waited 142 and 593 ms for their turn at p99, and the other databases of the same nodes 24 and 120.
`tests/faults/hot-hiccups.toml` shows the same on four cores, by stopping the owner for 0.2 s now and then.

| cause | in the trial |
|---|---|
| The CPU's queue serves every account that has been idle before any that has not. So a hot database waited for the whole busy period, which is three times the hiccup at 65% of the CPU | Accounts that have had their burst get at least a quarter together |
| A line of writers got one slice of 0.75 ms for each round of the runtime's queue, which takes about 6 ms. That is barely 800 commits a second | Its turn lasts up to 3 ms |
| A wait of 100 ms made a tenant need tickets, and 16 such made everyone. Tickets then began with eight seats | It takes 500 ms to begin, and still 100 to go on |

The three were not timed apart. One run each, with the nodes at 60% of their cores:

| commit p99; longest wait, ms | before | the trial |
|---|---|---|
| the hot database | 524; 719 | 373; 493 |
| the others | 223 | 218 |

A hiccup of 200 ms and one commit of 150 make about 350.

### A calm tenant beside a backlog

`an_overload_of_many_databases_ends_when_its_work_is_done_and_spares_their_neighbour` allows a neighbour 200 ms, and failed on three seeds of twelve. Two waits made it so.

- A tenant whose backlog waits at the doors looks idle to the CPU's queue, and had a fresh burst there with each call. In the trial it has none. The neighbour's usual commit takes 112 ms, of which 100 are the bucket's.
- Tenants whose lines often run empty count as newcomers, and filled the newcomers' eight seats. A seat that came free was given again only at the next tick, 50 or 100 ms later. In the trial it is given at once. In twelve plays the neighbour then waited at most 63 ms at its door. On a later base, with the second commit, one of twelve still failed, at 200.4 ms.

Two smaller changes were tried later, each alone. Giving a newcomer's seat again at once left 1 of 24 seeds failing, where 5 had. Counting against the eight only the seats that were given when there was no room left 1 of 12.
Neither was kept. About ten tenants of the crowd have lines as short as the neighbour's, so nothing tells it from them, and the owner calls 26 tickets at a time, which take 140 ms. The test's 200 ms is within the spread of that.

The trial replaced the shared line in which tickets that were called for their age waited for the CPU.

**What failed.** One shared line for all tickets but newcomers' failed five more scenarios, mostly by a goodput that was a tenth to a quarter too low. Making all waits under 500 ms harmless, also for a tenant that needed tickets already, is the suspect in a flood's being let loose on its owner.

### Why it is not in the product

The simulator's scenarios passed, and real nodes did not. This is `busy-stall` at 0.4 of its rates, one run each. The trial's builds are slower, and the machine's load varied.

| | a node's CPU before the stall | commits a second after it | longest wait |
|---|---|---|---|
| before | 49% | about 10,000 | 13.7 s |
| the trial, without its second commit | 58% | 2,500 to 6,500 | **36.8 s** |
| an earlier build of it, in which tenants with a backlog kept their bursts | 78% | 8,000 to 10,700 | 18.2 s |

So taking the burst away is the suspect. The next try should leave that out, and keep the rest.

`neighbours` was also worse, with a commit p99 of 540 and 631 ms against 426, on six crowded cores and cut to 25 + 45 s. Its wake p99 was 2.2 and 3.7 s against 3.0. So neither build met those two marks there, and the builds' profiles differ.
And `a_cheap_query_is_not_taken_for_a_runaway_however_long_it_waits` failed, because its query ended after 13.8 s where it is meant to wait for 14.

## Cold pages

| longest wait, one run each | before | after | mark |
|---|---|---|---|
| `hot-full-disk` | 17.0 s | 0.4 s | 2 |
| `zone-small-disks` | 49.2 s | 5.3 s; 6.4 s on fewer cores | 8 |

Four things were changed together, and were not timed apart. The builds that were run also had an early form of the trial above.

- **A new layer that the disk does not take stays in memory,** in the cache of blocks. It has the pages that its database uses most. Each checkpoint on a full disk had made all of them cold, and the writers then fetched one chunk after another.
- **A busy database's layers count as read as often as it has lately committed,** when it fails over. The disk gives room to what is read, and a database whose writers wait for each read never read enough to earn any.
  Reads within 10 ms now count as one, where it was 50.
- **A writer gives way eight times, and not for 500 ms.** In a backlog every writer was too old to give way, so the backlog never ended.
- **On a busy database it gives way at once.** It had waited 5 ms first, in case the page came from the disk. That allows 200 misses a second.

**Wrong guess.** We took the last two for the whole cause. With them alone, and a quarter of the default cache, `hot-full-disk` still waited 51 s. A trim of ten rows needs more cold pages than any fair number of reruns allows, so a hot database must be on the disk or in memory.

**What is left.** A layer that is larger than a sixteenth of `--cache-mb` stays in memory only in part. A failover onto a full disk fetches nothing ahead. Neither was run.
