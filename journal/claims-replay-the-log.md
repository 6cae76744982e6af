# What a claim from a dead term does

## The problem

A dead owner leaves commits that are in its packs and not yet in the database's record. The plan was for a claim to list the
old epoch as *inherited*, until the successor's first checkpoint. If successors die in turn, the list grows, every reader must follow it, and a
dead term's packs can go only when no record anywhere lists it.

## The options

| | round trips from the seal to the first commit | writes to be rid of the old log | a record depends on |
|---|---|---|---|
| inherit, and checkpoint later | index, block (claim beside them), segment: 3 | claim, checkpoint | any number of logs |
| **replay the commits into the record that the claim writes** | index, block, claim, segment: 4 | claim | one log |

Only the second was built for the shared log, so the table is counted and not measured. The baseline (`26a6137`) inherits epochs.

Two other decisions make the second cheap. The record holds pages ([record-as-head.md](record-as-head.md)), so the replayed
ones have somewhere to go with no layer. And a page's first change after a checkpoint is logged whole
([changed-ranges.md](changed-ranges.md)), so the replay reads no layer. The pages that it yields are also exactly the hot ones.

It costs one round trip, and uploading what was replayed. To win some of that back, a request goes to the successor as soon as a term is
*sealing*. The successor reads the record and all packs but the last while the sealer works.

## What it makes simple

- A successor that dies before its first checkpoint is no special case.
- The sweep is the same function with no owner: one swap claims, checkpoints and releases. It runs on one node, half a
  minute after the seal, when traffic has claimed most databases and it need only read their records.
- A claim built on a stale record, or on packs that have been swept, loses its swap. So a gap in the commits needs no
  explaining: the replay stops there, and either that was the end of the log or the swap fails.

## IdempotencyIndex

The same swap carries the idempotency keys. They expire by the time that the database has been *awake*, summed over its owners' monotonic
clocks. By the wall clock, one node jumping an hour ahead would drop keys that were promised, and a retry would apply twice. The cost is
that a sleeper keeps its last ten minutes of idempotency records, compressed, until it has been awake that long again.
