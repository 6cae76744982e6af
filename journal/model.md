# Models of the protocol

**Problem.** The simulator runs the real node, but samples its interleavings. A loss that needs six rare events in one
order could outlast any campaign. `testing/model` visits every state of a small system instead, with `stateright`.

**Result.** No model found a way to lose a commit, fork a history, answer a stale read or delete what is needed.
One found that storage can leak; see below.

## Shape

Seven models, each of which takes the others' promises as given. That they fit together is argued, not checked.
There is no step for a crash: any actor may stop for ever, and what it has sent may still land. A swap that landed
and was replaced may pass for lost, as it does in `Store::write`.

| model | size | states | seconds |
|---|---|--:|--:|
| log | window 2, a ring of 3, 4 slots, 2 commits, 1 sealer | 149,479 | 0.8 |
| | 2 slots, 2 commits, 2 sealers | 113,851 | 0.7 |
| | 4 slots, 1 commit, 2 sealers | 635,195 | 4.2 |
| conformance | every run of 6 events | 201,294 | 4.3 |
| read leases | a ring of 3, 5 slots, a clock a tenth slower | 427,176 | 2.6 |
| | 3 slots, each with either length of lease | 480,133 | 2.3 |
| | 5 slots, strict reads, no clocks | 17,400 | 0.1 |
| packs | 3 commits, 2 sealers, a successor, the sweep | 3,058,453 | 14 |
| ownership | 2 terms, 3 commits, 3 epochs with 2 checkpoints each, the sweep | 5,604,486 | 15.1 |
| | 3 terms, 2 commits, 3 epochs with 1 checkpoint each, no sweep | 2,987,175 | 9.7 |
| | 2 terms, 3 commits or deletions, 3 epochs with 1 checkpoint each, the sweep | 2,836,017 | 20 |
| layers | 2 nodes, 3 epochs with 2 checkpoints each | 5,450,133 | 17 |
| **with `--ignored`** | | | |
| log | 4 slots, 3 commits, 1 sealer | 2,370,014 | 6.7 |
| | 4 slots, 2 commits, 2 sealers | 9,712,632 | 62 |
| read leases | 5 slots, each with either length of lease | 8,857,947 | 45 |
| conformance | every run of 7 events | 2,091,338 | 60 |
| ownership | 3 terms, with the sweep | 34,702,352 | 177 |

Each is one run on one thread of a busy machine; the two large logs were counted when a pack still took every commit. Before the log had a ring, `cargo test -p roost-model` took 32 s on 2 cores.

Every model also has `sometimes` properties, and a test fails if one is not reached: a successor of a
successor with no checkpoint between, a swept term's claim, a slow sealer that finds less after the sweep, and so on.

## What is real

- The sealer asks the real `Tail` which slots are open and what it has found. A window of 32 cannot be explored, so a
  model's slot stands for 16 real ones.
- `Log` cannot be hashed, and what it carries depends on time. The model's owner may carry anything, and `conformance`
  shows on every short run that the real `Log`, with its real window, sends, acknowledges and keeps to its ring within that.
- The read leases use the real trusts and the real `Suspicion`, and the sealer asks the real `Tail` how long to wait.
- Claims, checkpoints, packs, the sweep, the garbage collector and the choice of a sealer's wait are asynchronous code in `node`.
  They were copied into the models by hand, so **a change to them does not show here** until someone makes it twice.

To see that the tie is real, before the log had a ring, nine changes were made to `protocol` itself, one at a time, and each failed a model. In `Tail`: a seal
one slot short, gaps skipped, and an end that never moves. In `Log`: a window one slot wider, too high a watermark, durable past a gap,
a read lease dated from its resend, and one trusted for 1.85 s. In `Suspicion`: a sighting dated from when the listing was asked for.

## Flaws that must be caught

| model | promise broken | by |
|---|---|---|
| log | a sealed log holds every durable commit | no window; acknowledging when sent, or past a gap; packing only what is durable; reusing a cell before the watermark is published, or with no condition; sealing only empty cells, or past the ring's end; a watermark that moves while sealing; sealing only the next slot; gaps left open; a late sealer that overwrites |
| | no write succeeds that the seal did not find | a sweep that deletes seals |
| | sealers find the same commits | gaps left open; sealing only empty cells |
| fence | no segment counts that landed after the log was ended | counting a write over a version that was not announced; leaving a cell that cannot be read, or an empty one |
| | a segment is in its cell, or behind the seal there | sealing over what cannot be read; setting aside the bytes of a bad read; a swap with no condition |
| conformance | the real log is within the model | a stand-in with a narrower window, durable past a gap, or a smaller ring |
| read leases | no read is answered that arrived after the seal | no wait; a read lease dated from its reply; counting a sighting of an older slot, or of none; not waiting anew for a later segment; sealing only empty cells; sealing itself, or giving up its term to a peer, with the gate open; a strict read that takes a segment in flight; a clock at 89% of the sealer's; a trust that runs out before an earlier one; a short wait with no segment above the watermark, or after another's fence; fencing before every slot is taken; a claim of a term that is only fenced |
| packs | every durable commit can be recovered | leaving out before the checkpoint wins; publishing or fencing before the pack is written; deleting before the renewal wins; a successor that reads before the fence, or claims with no condition |
| | every named pack is there | deleting after a lost renewal |
| | no false alarm of damage | a sweep that deletes before its swap; not reading the term again on a missing pack |
| rolls | every durable commit can be recovered | naming rolls as they land; dropping what a merge absorbs before it has landed; taking a renewal to have what was named while it was under way |
| | every named pack is there | deleting all that a renewal does not name |
| ownership | every acknowledged commit can be recovered | a claim without a seal, or that keeps its replay in memory; resuming after an unknown release; packing before the checkpoint wins; a sweep that does not settle, or gives up on a lost swap |
| | the same, with deletions | a deletion that starts afresh, leaves its epoch open, or is acknowledged when it seems lost |
| | a record holds only what has been in a log | a deletion that does not wait at the gate |
| | one history | replaying past a gap |
| | an open term that serves is the owner | serving after a lost claim |
| | an open term's record is its own | a refusal taken for a loss; a lost release taken for a contradiction |
| layers | every named layer is there | naming it before it is written; deleting before the swap, or after a lost one (the old layers, or the new); searching after a lost claim, with no swap, or past the owner's own revision |
| | while there is an orphan, some term lists its database | unlisting after a swap that seemed lost |
| | no false alarm of damage | not reading the record again on a missing layer |

## What was learned

- **The margin for clocks is exactly a tenth.** A holder at 90% of the sealer's rate is safe, and one at 89% is not.
- **Layers could leak**, until [terms published GC intents](garbage.md). The model's shortest way was: an owner writes a layer
  and is replaced before it names it; the swap that replaced it lands, loses its reply and is itself replaced, so it passes for lost
  and starts no search. A claim of a released database does not search either, so the layer stays until a later takeover. By reading,
  the same goes for layers dropped by a release that passes for lost, and those in a garbage collector's queue when its process ends.
- A lost swap must not delete even the layer that it has just written: it may have landed, and the successor names that layer.
- Runs of 8 events in `conformance` were stopped unfinished after 200 s.

## Not modelled

The layers that another node writes for an import. Liveness of any kind, and who decides to seal. Damage and losses.
Pages, idempotency records, transactions and batons: a commit is a number. More than one database in a log.
The *fenced* state is in the packs and the read leases; to the log it is the same as sealed, and to ownership as sealing.
A drain's packing from memory. Which version a write to a cell names: it is always the right one.
Two sweeps at once. A late copy that brings back a deleted pack or layer (one that brings back a segment
is covered). The roster's forgetting of sealed terms. Time finer than a second. `stateright` tells states apart by a
64-bit hash, so a collision could hide one.
