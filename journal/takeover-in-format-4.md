# Takeovers in format 4

## The problem

[In format 3](takeover-steps.md#measured) `zone-loss` took 10.4 s, `power-cut` 4.02, a drain on a slow bucket 22, and a cold start at Larkspire's limits 22.9. `restart` and `brownout` broke their marks on 16 cores.

Unless a row says otherwise, a figure here is one run of a `quick` build. A *slice* ran on 4 or 8 pinned cores of a machine whose other cores were overloaded.

## What was no fault of the takeover

| | |
|---|---|
| `restart`, `brownout` | They wanted CPU. On 32 cores `74782726` had no violation, and longest waits of 12.5 and 19.7 s. The nodes took 15 and 22.5 cores at their peaks. |
| `freeze`'s 26 s at one write a second to a key | It came again on overloaded cores, in an older build: 19 s, beginning 20 s after the busy database's handover had ended, when most of its home's other databases were back. That home has one request thread. On 8 pinned cores it was 59% busy before the freeze and 71 to 84% after, and no such wait came. So the cause is probably that thread's overload. We first suspected cold pages, but no layer was read, and then the sweep, which ran at the same time, but on another node. |
| The budgets | See below. |

## The budgets already hold a range's limit

The survivors of `zone-loss` had used 1,300 of 3,670 reads a second. We expected that refused requests, which are sent again on credit, kept cutting the rates.
[A model](takeover-in-format-4.patch) ran the real `Budget` against a burst, with uneven ranges and uneven latencies, for four seeds. The figure is the time taken, over the least that the busiest range's limit allows.

| nodes; shards in each range | as built | refused | if a refused request queues again, at the front | refused |
|---|---|---|---|---|
| 4; 10, 22, 20, 12 | 1.08-1.12 | 17% | 1.09-1.18 | 16% |
| 4; 4, 36, 8, 16 | 1.05-1.09 | 37% | 1.06-1.16 | 32% |
| 16; sixteen ranges of 1 to 6 | 1.17-1.29 | 13% | 1.14-1.27 | 12% |
| 80; 10, 22, 20, 12 | 1.19-1.27 | 20% | 1.24-1.27 | 16% |

So the guess was wrong, and the rates were left alone. Format 3 has all layers in one range, and that was the limit. In format 4 the same budgets made about 4,300 reads in a second.
The model does show that neighbouring ranges stay merged, so the cooler ones wait for the hottest. That costs the mean, and not the longest wait.

## A zone's loss

Whole in size and timed for 45 s, `6b23fa79` took 9.1 s in format 4, on 22 cores. Most claims were made within 2 s of the seals. The longest waits were the *busiest* databases', and ended only as the queue of reads did.

| cause | change | gain |
|---|---|---|
| A database's reads went first for only 2 s after its claim. Each later miss then waited behind all other records | It keeps its precedence while reads queue, for up to 20 s | Not measured alone |
| An urgent prefetch had 2 turns in 138 | That of an inherited database counts as the failover's, unless the link is rationed | **Not measured alone,** and not in the slice below |
| Packs were read in blocks of 512 KB: 1,374 reads, and a term's all lie in one range | Blocks of up to 2 MB | 370 reads became 110 in the slice of a cold start |
| After a 503 a log fell to four segments a second, however small the fleet | It keeps 8% of its share | By reasoning. That run's logs never slowed, and the slice's kept over 120 a second of their 200 |

Two fifths of `zone-loss`, with two fifths of its limits on all six nodes, then took 5.9 s. There is no run of that slice from before.
**The whole workload took 6.5 s,** and its bystanders' p99 was 292 ms, in a guided `--release` build of `38b9d327` on 22 cores. That build lacked the second row and the early replay. It also needs much less CPU for a request, so not all of the gain is from this table.
Beside it `hot-kill` took 5.5 s, and `freeze` **4.55, where its mark is 4.** Its longest wait was its busy database's.

## A cold start at Larkspire's limits

| two nodes, 3,000 databases, 175 writes and 275 reads a second | longest wait | violations of P5 |
|---|---|---|
| `74782726` | 18.0 s | 488 |
| with longer precedence, larger blocks and the early replay | 14.5 s | 379 |

**P5 cannot be met there by scheduling.** The bucket gave all of its reads from the second second to the 22nd: one record for each database, and 0.9 of a layer, since nearly every backlog touches an old row.
Even with no reads, the claims alone would end at about 20 s.
Records in the log would save half of the reads, but would add about 100 KB to every wake and checkpoint. That was not built.

## A silent death

| change | gain |
|---|---|
| The watcher drafts the last pack during the silence, and successors read it then | The pack's write leaves the seal's slots, and its read leaves the claims. The busy database's `packs` step was 42 ms and is 3 to 13. The slots took 0.2 to 0.3 s before and after, since the slice's tail is small |
| A claim replays the commits that it expects while it waits for the seal, and uses the result only if the fenced log gives the same bytes | The busy database's replay took 30, 160 and 340 ms, since each of its yields waited behind hundreds of other claims. It takes none |
| The rehearsal looks at the seven slots after the first sighting | On paper 1 s, in the few runs in which a last write lands late |

The deliberate break `a-draft-is-the-whole-tail` is caught by seeds 204 and 318 of the first 400 in format 4.

A slice of `power-cut` (5 nodes, half of the agents, the whole busy database, 4 cores):

| build | the busy database is claimed, from *sealing* | longest wait |
|---|---|---|
| `74782726` | 0.70 s | 4.01 s |
| the draft, and the quick look below; beside another fleet, and then under a profiler | 1.10; 0.91 | 5.68; 4.24 |
| the draft and the early replay; seeds 1 and 2 | 0.55; 0.78 | 3.89; 4.09 |

**So the slice shows no gain in the longest wait.** Of its 4 s, 2.1 are detection, 0.5 the seal and 0.2 the claim. The busy database then needs 1.1 s for its backlog, on nearly full cores and with a flat profile.
A request that was sent to the dead node itself waits out its client's 3 s, and then for a wake, which came to 3.4 or 3.5 s. Nothing in the fleet can shorten those 3 s.

**Built and dropped: a second look that does not wait for its slowest quarter.** On paper it gains 0.14 s. But a node that wakes during that look is cleared by its next ping, and `machines_that_keep_pausing_for_two_seconds_are_seldom_sealed` failed.
Reading that code showed that a late answer did not clear a suspect until the next probe. The first one now spares it for 0.6 s.

**Not built: leaving out the swap to *sealing*,** as a drain does. It gains one round trip, and 0.4 s where a key takes one write a second. But seals would then land in the log of a holder that may still move its watermark, which no model covers.

## A drain on a slow bucket

A node whose round trips take over 1.8 s never has a fresh read lease, and the drain took that for not serving. So it warned no successor, and they would not have listened.

| `tests/faults/slow-drain.toml` | the seal's slots, s | first claims, s after the signal | longest wait, s | violations |
|---|---|---|---|---|
| `74782726`, on overloaded cores | 4.3 | 11.8 | 23.3 | 1 |
| a slot in flight is read twice, a quarter of a round trip apart; four runs | 2.7, 2.7, 2.1, 2.7 | 11.4-11.6 | 16.6, 18.8, 16.6, 21.5 | 0, 0, 0, 1 |
| successors are warned, and the seals and the last pack go out while the last commits land; seeds 1 to 3 | 0.2, 0.2, 2.2 | 10.0-10.6 | 17.5, 15.6, 18.4 | 0, 0, 0 |

The second read alone gained nothing, because the successors' three reads in a row then took longer than the seal.
Three of those four runs also had a first form of the overlap, which never ran, for the same reason as the warning.

The slack is small. A commit takes 2.6 s there and an attempt lasts 3, so each unlucky attempt adds 3 s. No node is ready either, so the balancer keeps trying the one that has stopped.
