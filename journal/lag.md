# Moving work off a node that lags

[docs/internals/placement.md](../docs/internals/placement.md#by-load) has the rule.

## The problem

On [18 machines](where-the-time-goes.md#the-quarter-on-18-nodes) one node had 79% of the slowest 1% of commits. The host took two of four cores from its machine of the bucket. Its commits waited 0.94 s on average for 100 s, and its peers' 0.15 to 0.19.
Nothing relieved it. Its threads were 35% busy, so placement by load saw no trouble. Its link counted as full, which forbade it to move anything. And it lost no race, since it was strained and some of its writes were on time.

Moves were slow too. Another node, whose own cores were stolen, did assign its shards away. At 24 handovers a second that took it the whole run, and a peer that is receiving makes no offer to anyone else.

## Options

| | |
|---|---|
| Convict it sooner in the race | Not built. A failover stops all of its databases for seconds and sends a herd of claims, and [earlier tries](full-links.md) could not tell a slow route from a full one. A handover need not tell them apart |
| Treat the link as a fourth pool of load | Not built. Nobody knows a link's capacity, and a slow route is not full |
| **Compare commits' waits at the gate with the peers'** | Kept. It is the very figure that users feel, less their own SQL and locks |

**The threshold.** Four more of the 18 nodes had spells of 30 to 60 s at about twice their peers' wait, when every link carried 85% of what it could. Emptying those would have filled the links of the rest. So it is three times, in each of three seconds and at two surveys in a row.
That was reasoned from the one run, and no other value was tried.

**How much goes.** The first try kept the part that the peers' wait is of its own, a quarter on a route that is 0.5 s slower. We expected it to look again within seconds. But its peers make no offer while they receive, and the moves took 30 s,
because their limit counted those under way as if each ended within a round. The second decision came 37 s after the first, and a quarter of one node in six is still 4% of the commits. Now it keeps the square of that part, and four rounds' worth may be under way.

**A wrong step.** One more random draw in each round of maintenance redrew every scenario of the simulator, and five then failed on their new seeds. The limit is now computed with no draw. Three of the five are not among [those known to be fragile](breaks.md):
`a_busy_link_does_not_shrink_the_tail_until_commits_wait_for_packs`, `a_full_link_does_not_excuse_requests_that_are_answered_with_errors` and `a_large_upload_is_tried_as_soon_as_it_is_overdue_and_not_when_its_next_copy_is_due`.

## Measured

`tests/faults/slow-route.toml`, on a quiet machine of 32 cores, in `quick` builds that took turns. The route slows from second 5 to 15. No run had a violation or a takeover.

| seeds 501 to 503 | `21bbe988` | the first try |
|---|---|---|
| commit p99 of the whole run, ms | 739, 728, 723 | 706, 715, 708 |
| the same in the last ten seconds | about 720 | about 660 |
| longest wait, s | 5.6, 4.9, 6.5 | 4.2, 4.3, 3.8 |

## What is left

- A node with under ten commits a second is not judged, and one that waits under three times as long as its peers stays.
- In a fleet of two or three whose links are all nearly full, load could pass back and forth, at most once in 30 s. That was not run.
- An empty node shows no wait, so it can be given load again, which it then passes on. After ten minutes its shards go back if it shows none.
