# When to checkpoint

## The problem

In `steady`, upkeep took half of the writes that a node made, and each of those slows the log. The figures here are for a quarter of `steady`: one node, with a quarter of the databases,
the load and the bucket's limits, timed for 300 s after 150, on four quiet cores. The lab's own ten bare writes a second weigh four times as much in it, so 2 to 3% of the old build's requests were throttled.

## What the writes were for

| writes a second | `e40cab26` | the least | now |
|---|---|---|---|
| claims and releases | 8.75 | 8.75 | 8.75 |
| other swaps of records | 3.5 | 0 | 1.2 |
| layers, written and deleted | 3.1 | about 1 | 0.8 |
| creation markers | 0.6 | 0.6 | 0.6 |
| packs, written and deleted | 0.7 | 0.7 | 0.7 |
| the lease, which carries the GC intents; listings | 0.8 | 0.8 | 0.8 |
| **upkeep** | **17.5** | **about 12** | **12.9** |
| the log | 16.5 | | 20.3 |

The first row is the workload's 4.4 wakes and creations a second, times two. The rest of `entities/` is the second. A sleep needs a layer only if its changes overflow the record.
So two thirds of what is left is the price of a wake, and no policy lowers it.

A trace of the old build's checkpoints showed why there were so many. A database makes about 94 commits in a wake, of 4.7 KB each before compression. The node was held to 192 MB of those,
and would have had about 370 with no checkpoints. It took the largest first, which meant the busiest database every three seconds, and a layer and a merge nearly each time.

Of the bytes written for a commit, records now take 1.5 KB and layers 0.45. The log takes 6.6, and its packs 7.9 as they were then written.

## Options

A small model of one node's databases, which gives 4 to 7 where the node made 3.5. The bound is in compressed bytes, and the old one was about 100 MB.

| checkpoints a second, for a bound of | 50 MB | 100 | 150 | 200 | 200, if wakes last ten times as long |
|---|---|---|---|---|---|
| largest first | 18.5 | 6.7 | 1.8 | 0.37 | 2.5 |
| largest first, the drowsy last | 18.5 | 6.7 | 1.8 | 0.36 | 2.5 |
| bytes times age | 14.3 | 5.4 | 1.6 | 0.18 | 1.8 |
| **bytes times age, the drowsy last** | **13.8** | **4.9** | **1.25** | **0.18** | **1.8** |

The order gains a quarter by itself, at any bound: for a given total, the fewest writes come from checkpointing a database at intervals that go as one over the square root of its rate. The rest of the gain is the bound, which was doubled.
It now counts a commit twice, as it is replayed and as it is read, so data that does not compress gets less of it. The most that a cache allows is unchanged. Below that the bound grows by 384 KB for each database, of which a successor reads about as much as it does of the record.

**A wrong guess:** that the record should hold 256 KB and not 160, to save the layers of sleeps. Once the early checkpoints had gone, all layers together took 0.8 writes a second, so it was not tried.

**A bug on the way.** A merge counted a layer's replies twice in its stored size. So a layer that was mostly live replies passed for mostly garbage, and was rewritten by every checkpoint that reached it.

## What it gained, and what it costs

One run of the new build and two of the old. The new one also has [the quicker wakes](wakes.md), which hardly touch these figures, apart from their reads.

| | old | new |
|---|---|---|
| commit p50; p99, ms | 145, 146; 312, 318 | 135; 274 |
| drift of the p99 | 1.10, 1.17 | 1.03 |
| KB written for a commit | 15.4, 15.5 | **16.5** |
| dollars for a million commits | 0.34 | **0.35** |
| CPU for a request, µs | 609, 634 | **648** |
| the node's memory, MB | 981, 991 | **1,190** |
| commits that are owed: most; growth | 192 MB, by its limit | 344 MB; 1.01 |

The log spends what upkeep saves, so the bill does not fall. Bytes and CPU rose, since the log is faster and the packs hold more.
A successor must read about 190 MB of a busy node's packs, where it was 100. What that adds to a failover was not measured.
