# Many sleepers

## The question

The target has 100 million databases, and the catalogue had never held more than 800,000. Does anything on a request's path grow with them, and what does the background cost?
Ten million need 35 GB of memory and a quiet machine, so the runs had one of their own, with 16 cores.

## Measured

`tests/ceilings/sleepers.py` with `30200316`, `--release`: three nodes, a `cloud` bucket with no limits, and databases whose records have 3 KB. Each column is one run. The two shared the machine.

| sleepers | 6,000 | 1 million | 10 million |
|---|---|---|---|
| the first node's start, with its check of the store; the next two, s | | 13.8; 2.2, 1.7 | 12.8; 1.6, 2.4 |
| an idle fleet's writes; listings; reads, a minute | | 306; 61; 161 | 306; 59; 163 |
| an idle node's memory, MB | | 72 | 69 |
| a wake and a commit, 300 a second: p50; p99, ms | 357; 693 | 405; 754 | 403; 740 |
| a creation | 391; 764 | 442; 780 | 434; 835 |
| a name that was never used | 196; 486 | 237; 553 | 238; 551 |
| reads of the catalogue for a wake, with raced copies; their KB | 1.6; 0.6 | 3.1; 4.8 | 3.1; 8.9 |
| a listing's first page; a narrow prefix, s | 0.8; 1.2 | 1.2; 1.3 | 1.3; 1.3 |
| listing every name, s | 2.2 | 29 | 272 |

**Nothing on a request's path grows from one million to ten.** The step from 6,000 is the catalogue's two runs, which make a look-up the slowest of three reads. It costs a wake 45 ms at p50, and stays at three reads for any number of names.
Only a block's bytes grow. These names compress to 3 bytes each, and random ones would take about ten times that.

## The background at 100 million

This is arithmetic from those runs, at $5 for a million writes or listings and $0.40 for a million reads.

| | grows with | at 100 million |
|---|---|---|
| the catalogue's spills | wakes, times the square root of the names | [5 MB a second](catalogue.md#the-design) for the fleet |
| the scrubber | nothing: one request in 10 s on each node | $1 a day on 24 nodes. But a round then takes over two years, so it is no bound on garbage. Deferred searches are |
| deferred searches, history's expiry | deletions, deaths and commits | nothing for a sleeper |
| the index of changes and timers | commits and timers | nothing for a sleeper |
| listing every name | names | 109,000 listings, $0.70, and 45 minutes through one node |
| a backup with nothing to copy | names | about 300,000 listings, $1.50 |
| the first backup | names and bytes | $580 for small databases, and 28 hours at the default 1,000 requests a second |

**The first backup was the one thing that did not scale.** At one million it copied 430 databases a second, and three of its four reads of each were a look-up in the catalogue, whose parts it had just read whole.
At the default rate 100 million would have taken 4.6 days, and a run may last 3.5. It now holds each record against the entry that it has already. We stopped that run at three quarters, and have not timed the new one.

## Not run

Garbage after a death, `verify`, a restore, and `roost upgrade`'s filling of the catalogue, at either size. The second backup ran only at 6,000, where it read no record of a sleeper that had not changed.
