# Large commits go beside the log

**Problem.** One commit of 60 MB at the end of a dead node's log held its seal, and so all of its databases, for 53 s on a bucket of 10 MB/s, and for over
four minutes at 7. With four databases of 48 MB being rewritten, the sealer's last pack passed the bucket's size limit, and no node could ever end that seal.

There were three causes.

1. A seal reads the log's whole tail and writes it again, and nothing bounded the tail.
2. A read of unknown size was taken to be small. It was hedged after 0.3 s, its three copies shared the link, and each had a fixed 20 s.
3. The owner wrote a large commit three times: to a segment, to a pack, and to a layer. The watermark waited for the pack, so the tail grew when it was already largest.

## Where do a large commit's bytes go?

| option | a seal moves | what it costs |
|---|---|---|
| As before, with better timeouts and a pack cut into pieces | all of the tail, twice | Small databases still wait 12 s for one 60 MB commit at 10 MB/s. |
| The sealer reads only each segment's index, and names large segments in the term's record | indexes | The owner still packs large commits, so cause 3 stays. Successors, the sweep and `verify` must all read segments as they do packs. |
| **Overflow objects, and a pointer in the log** (WiscKey's separation of values, SQLite's overflow pages) | pointers | One more round trip, and a write and a delete for each 4 MB. |

We built only the last; the figures of the others are arithmetic. It also removed a mechanism, the log's bulk segments.

The pointer could be sent beside its objects, which would save the round trip. But then a successor that found an object missing would have to decide that the commit
was never acknowledged, which is acting on absence, and an object that landed after the seal would change what the log holds. We did not do that.

Several commits could share one object, as they share a segment, to save writes. But the object would then live until the last of its databases was checkpointed, and keep
a deleted database's bytes past its 15 minutes.

## Bounding the rest of the tail

Commits just under the threshold still fill the tail. In the simulator 32 writers sent commits of about 200 KB to one node for 12 s, over a link of 10 MB/s, and the node was killed.
(In the first two rows a mistake in the scenario made some of them 300 KB.) This is how long a quiet database of that node then waited:

| | wait |
|---|---|
| a fixed limit of 64 MB on the tail | 22.1 s |
| and fewer hedged copies on a narrow link | 20.8 s |
| **a limit of 4 s of measured transfer, within 16 to 64 MB** | 3.5 to 4.3 s, three seeds |

**Wrong guess:** that hedged copies were what filled the tail. The trace showed that a pack of 23 MB was one stream among thirty, and had not
landed after 7 s, so the watermark never moved. A limit in bytes is the wrong unit. What a seal costs is time, and once commits wait for the pack, the pack has the link.

The risk is that one stalled pack lowers the measured speed, and with it the limit, on a good link. A node at the main job's load has about 6 MB in its tail, well under the least limit.
A node with five times that load has about 26 MB, and could wait for one early pack. We have not measured that.

## Timeouts

A download now reports its progress, and is neither hedged nor given up while it moves. The HTTP client that `object_store` gives us cannot report an upload's,
short of building it ourselves and losing its options for proxies and certificates. So an upload is allowed twice the time that recent transfers would need, and only one
large transfer at a time has a second copy. In the simulator, the failover of a database with a commit of 22 MB, on a link of 2 MB/s, took 30.4 s with a fixed
expectation of 4 MB/s and 25.0 s with the measured one. Moving the bytes twice takes 22.

## Layers and records

Two kinds of object still had no useful bound: a layer, which a merge can make as large as its database, and a claim's record, which held all that it replayed.
[A lasting seed](lasting-faults.md#what-it-found) found a database that never came back, because its bucket refused a record of 48.9 MB.

| option | what it costs |
|---|---|
| Write a large layer as several layers, each a range of pages, like an import's slices | The merge policy must learn about groups, a wake reads more indexes, and idempotency records, which have no page numbers, need a cut of their own. |
| **One layer, cut into objects at fixed offsets** | Two numbers in the record. A read across a cut is two requests. |
| The store's multipart upload | The object is still one, so a limit on objects still refuses it. |

We built only the second. Layers of up to 30 MiB have the keys and the requests that they had.

A claim whose record would pass half of that writes such a layer first, and so does a replacement that carries over as much in idempotency records.
**We first meant to put that layer under the new epoch.** But an owner spares every unnamed layer of its own epoch that has a high number, since an import may be writing it, so the
loser of a race would have left its layer behind. Under the epoch that is ending, the existing search is both safe and complete, and did not change.

In the simulator, with 100 ms round trips and a bucket that refuses objects over 32 MB, an owner died with 55 MB of pages not checkpointed. Its database took a write again after 3.1 to 4.4 s
(three seeds), with a record of 62 KB and parts of 31.5 and 23.8 MB. The seeds now draw the size of a part, from 100 KB to the real one. Of the first 2,000 storms, 840 named a layer in parts and 368 a spill, and none failed.
Of 2,000 lasting seeds, 742 and 196 did; one failed, in a seal that was too slow, before any claim. It passes since seals were fitted to narrow links.

## What the audit found

The scenario above passed, and we took the matter for closed. [An auditor](gray-audit.md) then ran eight writers of 200 KB on real processes, and seals on a narrow bucket never ended at all.
It was congestion collapse, with four causes that our scenario had been too kind to show.

| cause | change |
|---|---|
| The tail's limit began at 64 MB, and fell only when a pack had landed. On a full link the first pack takes ten seconds. | It begins at 16 MB, and grows on evidence, as TCP's window does. |
| Hedged copies were not counted, and were most of the tail. | They have their own allowance. |
| After 3 s other nodes joined in as sealers, and each read everything again. | A sealer that is busy says so. That replaced a longer wait for a throttled bucket. |
| A hundred reads each got too little of the link to show progress, so they were hedged, timed out together, and began again together. | A seal's read whose reply has begun is not hedged, and reads that time out go again eight at a time. |

The longest time without a write, in seconds, in `tests/audit/gray.py`'s scenes of eight writers of 200 KB. The first column is the auditor's; the others are on quiet machines, one to three runs each.

| | before | all but the rule for begun replies | all |
|---|---|---|---|
| 20 MB/s, one node killed | 20.2 | 5.4 | 5.4 |
| 20 MB/s, all three killed | never back | 10.8 | 7.7 |
| 10 MB/s, one | never back | 8.7 | 5.7, 6.1 |
| 10 MB/s, all three | never back | **29.8** | 12.5, 12.8 |
| 5 MB/s, one | never back | **29.4** | **20.4, 24.6** |
| 5 MB/s, all three | never back | **54.8** | **22.9, 38.8, 59.2** |

## A second collapse, of uploads

At 5 MB/s a node could put 16 MB of commits and 16 MB of copies in its tail before it knew its link, and the seal read both. So the log now stops hedging on a *congested* link:
one where eight transfers in a row have been slower than 4 MB/s. That helped with one dead node. With three, one run in six **never ended**, which the three runs above had been too few to show.

Its logs showed five sealers for three terms, each writing a pack of a few megabytes twice over. Each upload got less than the 200 KB/s that its time limit allowed for, and all began again for ever.
We guessed that a limit which doubles would be enough, and it was not. The health trials were the larger load: 2 MB from each node every 2 s, and as much from the peer that it asked,
is 6 MB/s on a link of 5. Whatever measures a link must slow down with it.

The longest wait by P5's clock, in seconds, at 5 MB/s on quiet machines. Each row includes those above it.

| | one node killed | all three killed |
|---|---|---|
| The log stops hedging when congested. | 14 to 21 (5 runs) | 34 to 117, and one of 6 never |
| An upload's time doubles whenever it runs out, and a congested sealer sends none twice from the start. | 7 to 15 (5 runs) | 24 to 58, and one of 12 was still down after 190 |
| A node with no evidence against it makes one large trial at a time. | | 29 to 98 (22 runs) |
| A sealer goes on saying that it is busy until it is unwell, and not only while it is clear; and on a congested link, while any request is in flight. | | **17 to 41**, median 28 (22 runs) |

The first row has a cost. At 10 MB/s with all three killed, the wait went from 12.5 and 12.8 s to 18 and 27, and was 13 to 19 after the second row. We have not found out why.

**With all three killed at 5 MB/s, P5 is still broken,** in 19 runs of 22. Nothing is lost. Most of those runs now have one sealer for each term, so what is left is the bytes that a seal moves:
it reads the whole tail, and writes its commits again as a pack. The cure is a seal that moves less, such as one that reads each segment's index and leaves the commits where they are. We have not built it.
A tail that follows the link has [since been enough](bucket-queues.md).

## Left open

- The large database's own claim still reads its commits, and writes them again [unless that is slow](bugs/failover_moves_commits_twice.md). Its debt is now capped at 256 MB on any size of node.
- A layer is still built and merged in memory, and can be as large as its database.
- A claim spills only after the seal has ended. It could upload during the sealer's wait.
