# Forks that share their parent's layers

**Status:** built for [format 4](format-4.md#forks), which has the protocol and its model. This entry is about making it quick, and what building it changed.

## The problem

A fork copied every page. The mark is a p99 under 1 s at any size on `cloud`, where one request has a p50 of 100 ms and a p99 of 455.
The first version that shared layers made 10 to 14 requests in a row, counted by reading. Four writes in a row already have a p99 near 1 s.

## Options

These are 40,000 draws from `cloud`'s distribution, in ms. "Busy" adds the wait for a swap of the parent that is under way.

| design | p50, p99 | busy |
|---|---|---|
| Read, claim, pin beside the marker, swap | 476, 1,006 | 538, 1,094 |
| The same, with the marker sent twice | 451, 953 | 525, 1,071 |
| **The same, with every write but the claim sent twice** | 388, 775 | 425, 820 |
| Guess the child's epoch, and pin beside the claim | 438, 946 | 466, 972 |
| The same, and swap before the marker has landed | 344, 811 | 406, 899 |

A guess pins for forks that are then refused, and its note cannot come first. A swap before the marker breaks the rule that a sleeper has one.
Sending twice changes no step of the protocol. It costs four writes, only while the node has tokens to spare and the store's delays vary.

What else went from the path:

- A transfer read its target's record, wrote one that reserved the name, read that, and claimed it. The claim now reserves the name. Imports and deletions gain too, in either format.
- The node that takes the request leaves the note, marks the parent as a lender, and has it woken, all beside the child's claim.
- Small databases were copied, which took longer than sharing large ones. One with no layers needs no pin.
- Four forks of a template could run at once on a node, as for any transfer. One that shares holds only a record, so a tenant may have 128.

## Measured

`tests/ceilings/forks.py`, on four cores with three nodes, at `2a6f52da`. Each size is 200 forks in a row, and every fork's rows were checked after its parent's deletion.

| parent | p50 | p99 | the first, with commits to checkpoint |
|---|---|---|---|
| 50 KB | 439 ms | 754 | 1,003 |
| 1 MB | 478 | 745 | 1,284 |
| 10 MB | 477 | 743 | 672 |
| 50 MB | 483 | 822 | 705 |
| 200 MB | 478 | 759 | 1,323 |
| a chain of 100, each written to | 510 | 1,556 | |
| 1,000 of one template, 32 at a time | 661 | 2,033 | |

The last layer went 131 s after the last of the 2,001 forks was deleted. In format 3, on a busy machine, 1 MB had a p50 of 1,451 ms and 10 MB of 2,513.

A fork whose checkpoint must write a layer waits for a GC intent and that layer too, which is the chain's tail.
The template's tail was a mistake: a fork that another's checkpoint had pinned still waited for the parent's lock, which newcomers kept taking.
With that mended, the thousand had a p50 of 555 ms and a p99 of 838, in a debug build on a busy machine. There, 100 in a row had a p99 of 1,004.

## What review and tests found

- **A refused fork kept its pin** for as long as its name was kept awake, since a pin goes only once the child's epoch has ended. `refused_import_stays.py` showed it. The child's owner now ends the epoch at a refusal, or when a reviewer asks. The layers then went in about 140 s, where the script allows 60: earlier transfers kept the epoch open past the first review. The owner now reviews the pin itself, once the epoch is over.
- **Notes were made one at a time, and a chain took a note for each link,** 15 to 45 s apart. One parent's notes now share a swap, and a review goes on up the chain.
- **A fork of a backup's copy** would have read its layers under the original parent's name. A backup gives each fork its own copy of what it has on loan, so a thousand forks take a thousand times the room there.

## Two breaks that no seed caught

The simulator's clients had two names each, so no chain had a middle to delete. And a fork is undecided for one round trip, while reviews come tens of seconds apart.
`clients/pair/lineage.rs` forks three names into each other, and in three forks of ten has the bucket hold the child's swap for 10 to 50 s.

| of seeds 0 to 63, in format 4 | caught by |
|---|---|
| `a-loan-ends-while-it-is-lent-on` | 15 |
| `a-pin-goes-before-its-fork-is-decided` | 3, the first seed 8 |
| `a-loan-ends-before-its-history` | 2, the first seed 8 |

With no break, seeds 0 to 199 passed.

## Limits

- A parent has 256 KB of pins, which is about 10,000. Further forks are copied.
- Layers of format 3 have no key to lend, and hold the parent's replies, so such a parent is copied.
- Each fork has its own entries in the disk's cache.
- If a lender's record is lost and the name is then deleted, its objects stay for good, since its forks cannot be found.
