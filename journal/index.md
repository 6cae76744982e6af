# One index for the feed and for timers

**The problem.** Nothing said which databases had changed, or which had a timer due. Feeding analytics took 4,434 reads for 300 rows, and kept every database awake.
The index must miss nothing, add no wait to a commit, be under 5 s behind, and cost under 3%: both where a whole fleet has 175 writes a second, and at 250,000 commits a second over 500,000 databases.
[The design](../docs/internals/design.md#the-index) has the rules.

## Where a batch goes

Only the last was built. The other figures are arithmetic.

| | writes a second in `steady` | why not |
|---|---|---|
| In the catalogue's 64 parts, [as first sketched](format-5.md) | 21 for a turn every 3 s, which is 12% | At the catalogue's own turns it would be 30 s behind. A cursor would have 64 positions. |
| Riding on each term's packs, whose indexes have the names already | 0 | A pack goes when its commits are checkpointed, so a copy must be written anyway. It also has commits that never became durable. A reader would poll every term, and its cursor would name 300. |
| A chain for each term | 2 to 4 | The same cursor, and reads of nodes times readers. |
| One chain, with its newest entries in the head | 0.5 to 1 | Any fleet over a few hundred commits a second spills at each turn, so it is two paths for no gain. |
| One chain with no head | 0.5 | A last batch that is removed is silence, and its number comes again. |
| **One chain: a batch and a swap of the head, every 2 s** | 1, and later 0.5 deletions | |

A batch rides on no other write. The three that it costs are under 1% of `steady`'s budget, and do not grow with the fleet.
The price is one keeper, which at the target takes in about 150,000 entries a second. That has not been run.

**Catching up needs no compaction.** Merging batches in the bucket would have been a second tree. Instead a reader merges up to 32 as it reads, and so gets a busy database once a minute.
A small tenant that has been away for a day still makes a read or two for each of 43,000 batches. Digests of 64 batches would be a pure cache, and can be added with no change of format.

## A replacement is in no log

| | why not |
|---|---|
| Commit nothing first | It takes a `txid`, so a conditional deletion that was repeated after a crash would be refused. |
| An intent in the index | A fork would wait for the one head, half a second on average. |
| A list in the term's record | It waits for a renewal, up to a second. |
| An object of its own | A seal does not fence it, so it needs a witness too, and the sweep would rest on a listing. |
| **A note in the log, with `txid` 0** | |

Every reader of a log already passes over a transaction that the record has, and the sweep already ends the epoch of each name that it finds. So the note needed no code in either.

**The note is left in format 4 too.** At first a replacement only read `fleet`. But an upgrade can come between that read and the swap, and if the node then died, no log had the name.
A GC intent would have needed no new kind of record, but it waits for a renewal. The note needs no new format either, since the last release passes over it as this one does.

**A repair has no epoch, and so no note.** A sweep could not settle one either, if the swap never came and the record stayed damaged. But a repair already waits for a GC intent.
So it keeps that until the index has its outcome, and both sweeps enter the record of each intent. Nothing can fence a swap on a damaged object, so one that lands after the first sweep is shown by the second.

## A head that is set back

Only a writer used to move such a head on, so an idle fleet's feed left changes out, and their timers never came due.

| | why not |
|---|---|
| Read the next batch with each poll | It doubles an idle reader's requests, and sees nothing if that batch has expired. |
| Remember the furthest head | A node that has restarted knows none. |
| Answer `DAMAGED` | A batch beyond the head is also what a writer leaves for a moment at every turn. |
| **List the batches beyond a head that stands still, every 5 s while someone waits, and move the head** | |

A head that moves has a writer, which passes them itself, so a busy fleet lists nothing. A writer lists only if the head is older than batches are kept, since its batch could then go behind every cursor.
That gap is damage. A cursor that is still ahead after a listing gets 400.

## Timers from format 4

A record of format 4 has no due time, and neither has one whose pages no commit of format 5 has changed. They came due only with their next change.

| | why not |
|---|---|
| Refuse them in format 4 | Rows that an earlier release wrote would still be missed. |
| Mark every such database as due | The first worker would wake the whole fleet. |
| Search the sleepers' schemas, and mark those that have an owner | It would still wake all that were active at the upgrade, whenever it came. |
| **Search each database's schema as a backup would find it, with its owner's log** | It doubles the upgrade's reads of records. |

A restore and the repair of a damaged index use the same search, and so no longer mark every database that has an owner. While it runs, a worker with nothing due gets 503.

## Due times

They are the catalogue's table, made generic, with the key (time, name). So a future timer lies in a block that nobody reads. A table by name would have had to be read whole.
A batch takes 2 to 3 s, which is too slow for a timer that is set a moment ahead, so near ones also go straight to the keeper's memory.

At first a row was cleared as of the transaction that moved it. But two looks at one transaction can report different times, since a renewal commits nothing, and each would have cleared the other's.
Now a commit clears only what is from before it, and a look only an earlier time than its own.

## What we got wrong

| | found by |
|---|---|
| On a bucket whose requests took 2 s, a batch outlasted the call that brought it. Its sender sent it again for ever, and no later one. A copy now joins the first. | reading, and then a scenario |
| A node that had not noticed an upgrade kept its commits for the index, but dropped its deletions and imports. A replacement in format 4 now reads `fleet` first. | an independent tester |
| A timer that was handed out while the keeper's clocks had leapt ahead was held until that time. | reading a tester's report of a like bug |
| A restore drew a random chain, so two restores of one generation differed. | an existing scenario |
| One seed in 460 seemed to miss a change. Its follower paused for up to 20 s after each dead machine that it tried. | replaying it with more patience |

## Measured

Development builds on `cloud`, with the nodes, the bucket and the load on four cores of a busy machine, and databases of 48 to 200 KB. Each is one run. One reader followed the whole fleet, and 16 probes timed their own commits from the acknowledgement.

| | commits a second | entries a second | probes | behind: p50 | p99 | most |
|---|---|---|---|---|---|---|
| `steady`'s four nodes, rates and budget, 600 active databases | 1,644 | 320 | 856 | 2.1 s | 3.1 s | 3.3 s |
| two nodes, 20,000 active databases | 3,532 | 3,629 | 494 | 2.1 s | 3.1 s | 3.2 s |

**`large-nodes` itself, with six times the second row's commits, was not run.**

In a profile of the second, the index's functions had under 0.5% of the nodes' 9,442 samples, counting all of the gate's and all sorting. That leaves out their share of allocation, compression and messages.
The cores were nearly full in that run, and its commit p99 was 1.3 s. The same build in format 4, with no catalogue, index or reader, had 0.75 s and 457 µs a request against 563. One pair on a shared machine settles nothing, so this should be repeated on a quiet one.

A scenario counts one write a second while four nodes commit, and no request while they are idle. At list prices that is 0.8% of the first row's bill. A node that has readers makes about two reads a second for all of them.

| deliberate bug | seeds of 32 that caught it |
|---|---|
| `a-replacement-leaves-no-note` | 18 |
| `a-full-page-ends-its-window` | 16 |
| `a-sweep-indexes-nothing` | 7 |
| `a-log-drops-what-is-not-indexed`, `a-lost-batch-counts-as-entered` | 1 each |

## What is left

- The last two seconds of a dead node wait for its sweep, unless their databases are used. So a timer that was set then, for 10 to 30 s ahead, can be 20 s late.
- If the head is set back and every later batch is removed too, nothing is left to show it. Only a reader whose cursor is still ahead gets an error.
- Timers are one table, and a spill holds its new run in memory, outside the ledger: about 30 MB for a million, by arithmetic. Tens of millions need another way to merge, which the format allows, since a head may name any number of runs. [One run](timers.md#what-is-left) has had a million.
- A reader's requests and memory are charged to its tenant, but not the CPU that decodes its page.
- There is no model of the chain, and its decoders have no fuzz target of their own.

## The upgrade's time

With the search for timers, `roost upgrade` of 1,000 databases took over 35 s in `scripts/test upgrade`, and so outlasted that run. Both of its passes went through the 64 parts eight at a time, and each round waited for its slowest request.
On cores that other work had overloaded it took 50.5 s, and 34.4 s once a round of the search had at least 16,384 databases. Of those, 13 s filled the catalogue, which now fills 16 parts at once with as many reads in flight as before. That holds twice as many names in memory.
It still took 42 and 33 s on such cores, so those changes' gain is not shown. It reads 400 MB there, since records have pages in them, and each is read twice or more.
The test had slept 60 s after the command, which put an unintended limit of about 35 s on it. We first cut that sleep short, and a reviewer who had not written that found it weaker: sleepers were watched for less time afterwards.
So the checks are as they were, and the load lasts 45 s longer, which allows the command about 80 s. The test prints the time.
