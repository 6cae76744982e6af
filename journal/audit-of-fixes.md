# An audit of the fixes that two audits caused

The [gray audit](gray-audit.md) and the [hostile one](hostile-audit.md) led to layers in parts, records that spill, losses that are taken back, and counted loops.
Someone who wrote none of them then tried each on real processes, at `d072052`, looking above all for lost commits and wrong answers. The scripts were throwaway.
What remains is one test in the fleet's `stored_data.rs`, since no real process had met a layer of more than one part.

## What it found

**Mending could take back a true loss.** `DAMAGED` turned into an answer without an acknowledged row, and `verify` passed the bucket. There were two ways there:

- A segment was removed, and the sealer read its own seal back from that slot through a cache with a bad copy. So it recorded the slot as unreadable, and not as removed.
- A segment was overwritten with noise, and after the seal a neighbouring cell, which held a seal, was copied over it.

Mending took a seal in an unreadable slot to mean that the slot had been free. It read only the lost slots, so it did not know that a later segment had witnessed this one.
Now such a loss is never taken back.

**A stream could lose its TEMP tables without being told.** A request whose only statement was abandoned got `SQLITE_INTERRUPT`, like any that runs out of time.
The next got no `STREAM_EXPIRED`, and a `DELETE` that was meant for a TEMP table emptied the main table of that name. Now the stream is told.

Both fixes have tests. The auditor's own scripts were not run on them.

**The tests' "stock" SQLite is the patched one,** because a program that links the patched library has it under the same names. So `differential.rs` checks the engine, and not the patches.

## What held

All on one machine of 32 cores, mostly at a load average of 25 to 40, on the `quick` profile.

| | tried | seen |
|---|---|---|
| Parts, spills and overflow objects | Three runs on four nodes and the `cloud` bucket, with databases of 50 to 160 MB and commits of up to 55 MB. 29 owners were killed just after a large commit. 39 nodes were killed or frozen at the write of a part, of an overflow object, or of the swap that names a spill; the write was dropped, applied, or applied late. Last, all nodes were killed. | 564 large commits, 531 reads of every byte, 35 exports, and 26 rounds of import, fork and delete all matched a model. No layer's object was over 30 MiB. Small databases waited at most 12.4 s. |
| Garbage | The end of those runs | Half a minute after the last deletions, only the surviving database had layers. At the end its record named them all. |
| Idempotency records that spill | 200 stored replies of 200 KB, through a failover, an import, another failover and a deletion | Every key gave its first reply, or 410 after the deletion. |
| True damage | 20 more scenes in which a segment, an overflow object or a part was removed, cut, flipped or replaced by its neighbour, some behind a bad cache | `DAMAGED`, and the right answer once the object was put back. |
| Counted loops | 7,000 statements of full-text search, JSON, R-trees, windows and wide joins, through a failover, against an unpatched build of the same SQLite | No difference. |

With a disk cache of 64 MB, less than the largest database, one large write took 62 s with its retries. With the default caches the longest took 17 s. We did not find out why.
Cold pages are the likely reason, since one scan there took 16 s with no fault.

## The changes to tests

No change to the simulator's checks or scenarios since `a1df532` made one less strict than the promises need. Two scenarios of garbling now use a bad cache, since a seal waits out their old fault,
and that has a scenario of its own. The hostile audit had gone on accepting a 400 that the engine no longer sends, which has been put right.
The gray audit's chores try another node after 8 s, but their 20 s still run from the first attempt. Its 10 s before a sick node must say so concerns no promise of P1 to P6.
