# What catches each deliberate bug

## The problem

`scripts/breaks` asked random seeds to catch each bug of `testing/breaks`, 32 seeds of two kinds at a time, and up to 5,000 of each.
When [one bug's path had moved to another kind of seed](bugs/break_of_splits_unplayed.md), the miss took 50 minutes to report.
Sixteen rare bugs were not tried at all in a full test run, and nine had a file of scenarios in place of seeds.

## Now

[One table](../testing/breaks/catchers.toml) names a scenario for each of the 142 bugs, and for 133 of them a kind of seed.

- **Every bug's scenario** must pass without it and fail with it. One that is expected to fail does not count.
- **Seeds** must still find the 117 bugs that they had to find before. The search plays one seed at a time, and leaves a bug at its first catch.
- **All bugs share one budget** of 6,000 seeds, so any number of misses cost at most that much.

| on six threads of a busy machine | CPU | seeds |
|---|---|---|
| the scenarios | 133 s | |
| the search | 710 s | 782 |
| the search before, counted from its batches | | over 4,000 |
| a miss, now and before | | 6,000 in all, and 10,000 for each |

Of the 117, the rarest were each caught by about one seed in 90: `a-lost-batch-counts-as-entered` (3 of 263) and `an-unwell-node-keeps-its-gate-open` (3 of 280).
The last bug of a search has some 5,000 seeds to itself, so even at one in 400 it is missed by chance in 4 runs of a million. A miss therefore means that a change has hidden the bug's path.

## Finding the scenarios

A build that printed each switch as it was reached gave the scenarios that could catch a bug, and those were played with it, the cheapest of its topic first.
An existing scenario was kept if it passed without the bug and failed with it on four sets of seeds. For 24 bugs none of those that were tried failed, and 12 more were caught only by the way, or for a wrong reason. They have new stories.

**Wrong reasons.** Five bugs of the read lease also switch off the peers' confirmation, which would hide them. Scenarios of that confirmation therefore fail with each of them, and show nothing about the lease: see `read_leases.rs` for those that do.
Two scenarios of a node that gives up its term had stopped testing its gate when witnessed reads became the default, since such a read waits for the bucket anyway. The one in `overlaps.rs` is now told with quick reads too.

**Four sets of seeds were too few.** One entry missed its bug after the next change to the node. On twenty more sets, three others each missed once. Those four got other scenarios or a longer fault.
The script now tries two more sets before it reports a miss, and says when it needed them.

## Scenarios that rest on luck

Any change to the node redraws every seed, so a scenario that fails with one seed in ten refuses unrelated work. `ROOST_TEST_REDRAW=N` tells every story with other seeds.
The scenarios that take under 2 s were told with four other sets, and the slower ones, a fifth of all, with only one. So rarer flips remain, above all among the slow.

| scenario | sets that failed | why | now |
|---|---|---|---|
| `wills::if_its_copy_is_gone_too_…` | 3 of 26 | The export was whole, where the story expects a refusal. A write of the dead node's had probably landed after the harm | It waits for such writes |
| `rebalancing::homes_outlast_…` | 1 of 4 | The first spread took two writes | It demands that none follows the spread. `heavy_databases_…_by_one_write_…` counts the first |
| `catalogue::a_wake_reads_a_head_…` | 1 of 4 | It counted the copies that hedge a request | It leaves out a copy that is sent as its round trip ends |
| `cpu::an_overload_of_many_databases_…` | 2 of 5 | [The node misses the bound](bugs/neighbour_waits_in_overload.md) | Two tests |
| `health::…_when_its_peers_die` | 5 of 16 | [The same](bugs/gave_up_then_peers_died.md) | Two tests |
| `congestion::a_node_whose_link_is_full_…` | 1 of 5 | [The same](bugs/full_link_costs_the_term.md) | Two tests |
| `failover::so_is_one_whose_route_adds_…` | 1 of 16 | [The same](bugs/silent_fleet_replaced_late.md) | Two tests |

The last four are unchanged, and each has gained a test that demands its bound of every seed and is expected to fail. So a change that redraws their seeds can still turn them, until the node is mended.

`aa55af9c` had them demand the bound of most seeds only. That would fail by chance once in 300 redraws where three of three fails once in three, but it is weaker, so its reviewer put the strict form back.
The reviewer found the first three as strict in what they are about.
