# Garbled reads

## The problem

[The gray audit](gray-audit.md) put a proxy before the bucket that flipped a bit in each reply, cut replies short, or answered with a line of plain text. The bucket stayed sound.

- A seal during such a fault recorded losses, and a loss was for good. Eleven databases answered `DAMAGED` through a restart of the fleet. The error said to restore an object,
  which could not have helped even had the object been damaged, since nothing ever read it again.
- A node whose own route did this told clients to restore intact records, and kept its databases. An operator who obeyed would have put back an older record, and lost commits.

Both have one cause: what one node read at one moment was taken for a verdict on the bucket.

## Taking a loss back

A successor or a sweeper reads the lost slots again. [The design](../docs/internals/damage.md#lost-segments) has the safety argument. Two other ways were thought through and not built:

- **Seal the whole term again.** It needs no new decisions, but it forgets what the first sealer saw. A damaged segment that somebody had since deleted, or overwritten from
  an old backup, would look like a free slot and get a seal. If no later segment named it, its commits would be gone without an error. So a loss now keeps the object's version, and only that version is sealed.
- **Never record a loss,** and leave the term *sealing*. One damaged commit would then stop every database of its term.

A free slot that the sealer could not read stays open to the deposed owner. One scenario has that owner commit there after the seal has ended, and the commit is kept.

## Confirming damage

A failed checksum is now a failed attempt until a second read gives the same bytes. The seal already had such a check, which read the same object as one range, on the same route. The flipped bit passed it.

The first version asked a peer to make that read. It cured every fault of one route, and still failed `seal-log-reads-garbled`: there every route flips the middle bit of each reply, so the peer
agreed, and 293 requests got `DAMAGED` before the loss was taken back. I had taken such a fault to be indistinguishable from damage. It is not, since stored bytes do not depend on how they are
asked for. The second read is now of two unequal ranges, and the scene passes.

A trial that only compares hashes with a peer was rejected for records. The successor changes the record, the hash no longer applies, and the node would join again with its fault. So the trial of a whole object
checks the object's own checksums, and only that of a range, which never changes, compares with the peer's hash.

One run of each scene, on a busy machine, with the `quick` profile. Every check passed.

| scene | longest gap, s | living terms sealed |
|---|---|---|
| `one-static-text-with-200` | 7.1 | 1 |
| `one-reads-cut-and-mended` | 2.2 | 1 |
| `one-reads-garbled` | 5.9 | 1 |
| `successor-reads-garbled` | 6.5 | 1 |
| `bursts-static-text-with-200` | 4.2 | 0 |
| `seal-log-reads-garbled`, whose fault lasts 10 s on every route | 12.9 | 0 |

## What is left

- A cache with a bad copy, through which both reads pass, is still reported as damage while it lasts.
- `verify` has no peer. It confirms records and segments by its own second read, but not the packs and layers that it checks.
- A node that is well but for garbled reads is found out only once it has read something for a database, so it may join first.
- A scenario holds a mending to its wait for a read lease, but none shows the stale read that the wait prevents.

## A read that we had overlooked

A refused write reads the object, to see whether an earlier copy of its own has won. That read was not confirmed. In one run of the audit's `all-reads-garbled`, a node read its own
renewal back garbled, took it for another's, and ended its term. That cost a needless failover, and no data. The scene had passed before, since it takes a hedged copy that is answered first.
Now a record's write is called lost only by bytes that pass their checksum, or that a second read confirms. A scenario with late writes reproduces it.

In the same run a node went on without its cache's disk several times, saying that it returned damaged data. The disk was sound, so we take it that garbled replies had been cached. That false warning [has since been fixed](bugs/garbled_chunks_cached.md).
