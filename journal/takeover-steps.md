# A takeover, step by step

## A silent death

Times are for `cloud`, by the constants: one request takes about 0.1 s, and the slowest of a wave of 32 about 0.3. They are not measured.

| | step | waits for | ends at | |
|---|---|---|---|---|
| 1 | the next ping is sent, and is late | 0.13 + 0.3 s | 0.4 | |
| 2 | the first look finds the newest segment | one read | 0.5 | It was the slowest of 33. |
| 3 | silence | 1.4 s | 1.9 | An idle watcher's clock added up to 0.8 s. |
| 4 | the second look, beside a read of the record | a wave | 2.2 | |
| 5 | the swap to *sealing*, which is announced | one write | 2.3 | Successors now read the database's record, its layers' heads and the frozen packs. |
| 6 | the tail is read, beside the seals | a wave | 2.6 | |
| 7 | the last pack is written, and announced | one write | 2.7 | The read lease ran out during step 3, so *fenced* is left out. |
| 8 | the swap to *sealed*, which is announced | one write | 2.8 | Successors read the last pack's index. |
| 9 | they read the term's record, beside their piece of the last pack | one read | 2.9 | [An attempt to drop the first](#the-sealers-word) failed. |
| 10 | the claim | one write | 3.0 | |
| 11 | the first segment | one write, and the pace | 3.2 | Cold pages and a backlog come on top. |

After a kill, a refused connection replaces steps 1 to 4, and the wait for the read lease, 1 or 2 s from the first look, hides steps 6, 7 and 9.
A drain has neither the detection nor that wait.

## What was taken out

| | gains |
|---|---|
| Silence runs from the read that found the segment | The spread of a wave: about 0.2 s on `cloud`, on paper. |
| A watcher sends segments while silence may decide | Up to 0.8 s in an idle fleet. With [the sealer's word](#the-sealers-word), a third of 20 idle nodes that lost power were back after 3.5 s in the simulator, where it was 4.6. |
| A drain reads every slot that it is unsure of | One round trip, when a segment has been overtaken: its slots took 4.7 s and not 6.3, with 2 s added to each request. |
| A seal of an isolated node looks where its watcher last did | Up to two round trips. |
| A swap that loses to the holder's renewal uses the record that its loss has read | One of three round trips for each loss. With 1 s added, three were as long as renewals are apart, and four sealers lost for 5.7 s. |
| A request that is in doubt tries to the end | Its last 1.5 s, which were kept so that it could be called not executed. |

**What failed.** At first a watcher sent segments for the whole of any inquiry. A node that could not hear then kept its own log busy, which lengthened its seal by 0.2 s, and `large.rs` missed P5.
That showed how little slack the test had: a database that was back after 18.5 s was served only after 20, hence the last row.

## The sealer's word

[failover.md](failover.md#eighty-nodes-restart) left this read in, as it "would be the first time that safety rested on a peer's word". Since then it has come to rest on one: a node that gives up its term says that it has shut its gate, and its sealer waits for no read lease.

A roster holds only records that the bucket has confirmed, since a swap is learnt after it has won. An announcement is a roster's record, it travels under TLS, and its envelope proves that both nodes have one bucket.
So it is as true as the receiver's own read would be, and like that read it can only be old. Earlier builds announce the same records, and go on reading for themselves.

That was the argument, and it was built (`49419080`). It saved a round trip after a kill, and took the reads of terms' records, when 20 of 60 nodes lose power, from 1,006 to under 300.
**It was taken out again.** The fuzzer that garbles messages then left a fleet that did not serve again: a claim rested on a record that the bucket had never held. A read of the bucket has a checksum, and a mistake in one node's memory stays in that node.
So such news is now [only a hint](large-fleets.md#the-second-round) that the term is no longer open, and the record is read when a claim or a sweep needs it.

## Reading ahead

At the real sizes most of a takeover was the successors' reads, and they began only at step 5. These changes came first, together, so what each gains alone was not measured.

| change | what it takes out |
|---|---|
| An inherited log's blocks are held until its claims are over | Reading them again and again, when they were more than the cache of blocks |
| A database queues once, for its record | Two more waits in a queue of seconds |
| During step 3 the watcher reads the tail, and successors read packs, records, heads and the busiest databases' pages | The reads of steps 5 and 6 |
| The last pack's index is sent with the news | One round trip |
| A drain warns its successors and serves on, and then swaps its record once | One round trip, the cold pages, and a second write to one key |

Half of `cold-start` (2 nodes, half of the limits, 4 cores) then took 8.6 s with no violation. The bucket gave about 260 records and 265 layers a second, of its 528 reads, which is the limit of two reads for each database.

A test of rebalancing had been loosened beside these changes. It passed as it had been, so that commit was dropped.

## A slow bucket

`hot-kill`, shortened, on 4 cores that its backlog filled, took 12.6 s. The bucket's counts showed that **nothing had been read ahead**. The first look was dropped when the probe gave up, 0.5 s after it began, and on `harsh` a wave takes 0.6.
The simulator's round trip is 0.1 s, so its tests had passed. The look is now finished, and in the whole workload every claim found its record read already.

A busy database now also borrows commits that it would have had to spill, which waited for a renewal and for a layer. No run below had so many, so that gain is on paper: two round trips, and up to a second.

**Not built:** a second look of only two slots, each read three times at once. On paper it gains 0.3 s. But two lost segments in a row would then pass for silence.

## A narrow bucket

A slice of `storm` (5 nodes, 730 large databases, 73 MB/s, 4 cores) took 10.8 s. We had expected chains of round trips. But the link was about nine tenths full throughout, with about these MB:

| needed | | not needed then | |
|---|---|---|---|
| packs | 112 | the survivors' logs, mostly copies | 165 |
| records read; written | 68; 100 | pages, mostly loaded by successors that had finished while others had not | 120 |
| the dead log's tail | 35 | | |

| cause | change |
|---|---|
| A closed window still has room for several copies of each commit, and reopens while peers are claiming | `store/rationing.rs` |
| One successor read its packs one block at a time, for 3.3 s after the seal | Claims get three times a closed window |
| The first look missed the last segments, and the seal saw them only when it had read them back. It then waited 0.7 s for the read lease | A second look at labels |

The read of a sealed record and small misses are also raced, while reads are spare. With that and the changes for a slow bucket alone, the slice took 10.6 s, so racing gained nothing that one run could show.
The table's three changes were measured only together, and on the whole workload.

## Short of reads

Sweeps and prefetch took a fifth of the turns while clients waited, and now wait for a failover's clients.

The test of that found a livelock. A request that looks like a creation has its marker read first, and databases take turns. With a queue of over 15 s each was given up before its second turn, and the requests were still unanswered after a simulated hour.
No creation is guessed now in a failover that is short of reads.

## Measured

[docs/performance.md](figures-of-formats-3-to-5.md#failovers) has the results. The build was `b5586a5d` with the changes above, except for the livelock's fix. It also lacked a later one, which is **not measured**: where a round trip takes over 1.5 s, pages are loaded beside the claims.
The times are from the swap to *sealing*, or a drain's announcement, in seconds.

| | sealed | claims: median; 9 in 10 | the busy database's claim | what is left |
|---|---|---|---|---|
| a quarter of `peak-kill` | 1.1 | 1.4; 2.5, with ordinary wakes | | The read lease |
| `power-cut` | 0.6 | 0.9; 2.2, likewise | 0.9 | The silence, and the backlog of 800 commits a second |
| `hot-kill` | 1.6 | 2.2; 2.9 | 2.2 and 2.4 | The slots and the last pack took 0.95 |
| `storm` | 3.9 | 5.2; 6.2 | | Bytes: 250 MB of packs, 96 of tail, and 209 in the claims |
| `zone-loss` | 0.6 | 4.1; 8.1 | | Layers were read at 900 a second, which is one range's limit. Format 3 has them under one prefix |
| `slow-drain` | 6.5 | 9.1; 10.6 | | Misses of 2 s each, one after another |

**At Larkspire's limits** half of `cold-start` took 22.9 s with 962 violations of P5, and in format 4 21.6 s with 702. Two reads for each of 3,000 databases take 22 s at 275 a second, and the claims alone take 17 s at 175.
Format 4 read 0.85 layers for each record while the queue lasted, since most of these databases miss a page at once. Its claims were twice as large, at about 200 KB, and its four cores were full.

**`restart`** filled its 16 cores, claimed 3,070 databases a second, and broke P5 15,419 times. To see whether that was a regression, a quarter of it ran on 4 cores, once with each build:
8.8 s, and 9.4 with `d96828e8`, neither with a violation. That does not clear what only 24 nodes would show.

### One write a second to a key

`deploy` and `freeze` had no violation. A drain's one swap took 0.1 to 0.3 s. The last swap of `freeze`'s seal took 0.7 s, since it follows the first too soon.

`freeze`'s busy database waited 26 s, from 16 s after its home had been thawed. The logs of that run were not kept. On 4 nodes and 4 cores it did not happen again: the database was handed back with a pause of 1.5 s, of which the claim after the release took 1.3.
Such a pause before a node with one thread may be enough for [a collapse](bugs/retry_collapse.md), but that is a guess.

## What is next

- **A handover writes one record twice in a row.** One swap that names the next owner would save a second on stores that limit keys.
- **The last pack could be written during step 3.** It costs a pack for each false suspicion.
- **A sealer reads every copy in the tail:** 82 MB for a pack of 14 in `hot-kill`.
- **Step 3 is nearly half.** It was left at 1.4 s, so that a node may stop for 2 s without being sealed.
- Claiming at *fenced* would hide step 10 in the wait for the read lease, but the record would have to pass that wait on to the next claimant, which needs a new format.

## A tenth of `brownout`

To see whether its 45.7 s came from the new budgets by range, three builds ran side by side at `--scale 0.1`, with a tenth of the bucket's limits, once each.
The longest waits were 17.7 s for `d96828e8`, 18.2 for `c3d2a604` and 17.4 for `d5c6f027`. So the cause is in the full size, or in its having had only 16 cores.
