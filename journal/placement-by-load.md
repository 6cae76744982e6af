# Placement by load

[docs/internals/placement.md](../docs/internals/placement.md) has the design. It replaced [shedding](overload.md#passing-databases-on), which is whole in `eba8a39`.

## The problem

Hashing spreads databases, and not their load. On 80 machines five busy databases that hashed to one node waited up to 57 s while the median machine was half idle.
Shedding did not help, for four reasons. It began only when the node was already behind. It passed on 256ths of the names, so it could not choose a database, nor where it went.
It was forgotten at a restart. And a move needed a moment when nobody was using the database, which a busy one never has.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Where are homes kept? | One record for the fleet, changed by compare-and-swap. It outlasts every node, and its revision orders all decisions, which is what rules out herding. | In each term's record. Copies from ended terms would have to be merged by name, and two nodes could fill one target at once. |
| Who decides? | The busy node, since only it knows what its databases cost. | A leader. It would need every node's costs, and an election. |
| How is load told? | In the answer to a ping. A busy node pings everyone, so the figures are fresh and an idle fleet sends nothing more. | On every forwarded call. Clients that go to the owner forward nothing. |
| What is load? | The time for which threads have work. | CPU time, which looks low on a node that is starved of cores. SQL's time alone, which misses most of what a small commit costs. Queueing delay, which shows only once there is trouble. |
| How do light databases move? | In 32 shards for each node, each with a measured cost, by the same rule as heavy ones. | Weights in the hash, which cannot choose the target. |
| How is the next owner warmed? | From the bucket, as pre-copy live migration. | From the owner, which is the one that is short of CPU, and is gone in a failover. |
| How does ownership pass? | A release and a claim, as ever. | One swap that names the next owner. It would save a round trip, and be a new way to own a database. |

## Results

On virtual machines of eight cores, with the `cloud` bucket. One run for each figure. *Before* is `a37d7cb`.

| | before | after |
|---|---|---|
| `tests/faults/shed.toml`, two threads a node: unanswered; commit p99, ms | 1,808; never | none; 541 and 205 |
| `deploy`: commit p99; longest wait, ms | 368; 2,014 | 201; 1,733 |
| `tests/faults/hot-spike.toml`, where nothing moves: the same | 177; 237 | **209; 298** |
| one database of 20 MB with 1,600 commits a second, handed over six times: longest wait for each, ms | | 574, 603, 609, 622, 659, 917 |
| `tests/faults/rebalance.toml`: decisions; those after its two kills | | 2; none |
| a tenth of `peak`, and half of `steady`, for 100 s each: decisions | | none |

**`hot-spot` misses its p99 of 300 ms.** In every run four or five of its six busy databases moved, once each, and no node was sealed. What is left is in the log.

| build | commit p99, ms | longest wait, ms |
|---|---|---|
| placement, before the bucket's and the CPU's queues | 200 | 1,042 |
| with them | 385, 306, 515 | 839, 868, 1,656 |
| and no throttling of accounts, as a diagnosis | 361 | 3,997 |
| with them, and no limit on the hedged copies in a tail, as a diagnosis | 187 | 777 |
| with them, and copies thinned out as that limit nears, **as it is now** | 322; 638 on a machine that was short of CPU | 1,939; 3,296 |

A node with a busy database uses up its tail's room for copies before the next pack. Each commit of that database then waits for all before it, and so for the slowest of
many single writes. The limit bounds what a seal must read, so we did not raise it without measuring failovers. Thinning cured the seconds outside the spike, and not those in it.

## What went wrong on the way

- **We counted slow SQL with the rest.** A node with one runaway query then looked full, although short requests go ahead of it. The two kinds of thread are now balanced apart.
- **A node surveyed its peers the moment that its own readings were ready.** Theirs were up to a second behind, so all its load went to the one or two that answered. It now waits one more reading.
- **We began at 60% busy.** In `hot-spot` the node stood at about that before the spike, so one run moved nothing until the timed part. A node must be able to double its load in the six seconds that noticing and moving take.
- **A restart moved the wrong database.** The one that had come back for a few seconds was made to stay, so its host passed on its own. Such guests are now left out of the load.
- **A missing offer counted as "no room",** so shards that could go home did so one every ten minutes.
- **The new seeds found an old race.** A node whose firewall was lifted in the middle of a round of probes saw one peer refuse and the rest answer, and sealed it. It now asks that peer once more.

## Mechanisms

Shedding had 8 constants and 142 lines. Placement by load has 11 constants and the handover 9, in about 1,000 lines.

**Gone:** shedding and its byte in the term's record; the flag of overload on every answer; making moves ready for GC intents some rounds ahead; waiting for a moving database to be unused.

Each rule was switched off in turn:

| rule | the test that then fails |
|---|---|
| Three readings in a row | `a_burst_moves_nothing` |
| Well above the peers; the margin; no target past 80% | `nothing_moves_for_a_small_gain_or_to_a_peer_that_it_would_fill`, for each |
| No offer while settling | `busy_nodes_do_not_all_fill_the_one_that_has_room` |
| A unit stays; the heaviest database stays | `homes_outlast_a_restart_of_either_node`, for each |
| A larger tenant's excess does not count | `a_runaway_tenant_moves_nobody_else` |
| A shard with a heavy database stays | `a_heavy_database_is_not_carried_off_in_its_shard` |

The handover's steps are pinned by the simulator's `handover.rs`, but were not switched off one by one. A slower pace of moves to a node that has just joined was kept as it was.

## Left open

- Drains and failovers do not warm their successors yet. A drain of the database above costs 1.6 to 2.2 s, against 0.6 for a handover. Every claim already looks for warm layers, so a drain has only to send `Warm`.
- Only CPU is balanced. A node with too many idle databases puts them to sleep, and passes none on.
- A database that always has a statement of over a second running is never moved, though it may be assigned.
- It has not been run on more than ten nodes.
