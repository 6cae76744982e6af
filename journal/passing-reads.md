# Reads that do not wait for others' commits

**Problem.** A read ran on the newest version, and the gate held its reply until that was durable. Every read that met a commit under way so paid a round trip to the bucket. In `steady` that was
more than one in a hundred, and the read p99 was 222 to 238 ms.

## The argument

A read may be ordered before a commit only if nobody could know of that commit when the read arrived, and nobody will take its absence for final.

- **Knowing.** Every reply passes the gate, so whatever was acknowledged or shown is at or below the gate's durable transaction. The read asks the gate after it has arrived, and passes nothing at or below that.
  "Not yet acknowledged" would not do: another read can show a commit before its own reply has left.
- **Looking.** A router answers 504 only at the end of its patience, 250 ms after the deadline that it gave the owner. A broken link or an owner's "unknown" only makes it try again. Its earlier builds do the same.
  The one other 504, for a reply that was dropped for memory, comes after the gate. So a commit can be passed until its deadline, on the owner's clock. That is the assumption about clocks that a look already made, and a strict read passes nothing.
- **Each commit, not the oldest.** A request that waited 19 s for the writer's turn commits after one that has just arrived, and has the earlier deadline.
- **No reply at all** never allowed a look. Programs surely look all the same, and until now that mostly worked. So passing also ends after one second, and when the commit's request is dropped.
- **Other copies.** If a proxy has sent a second copy, a 504 for the first settles nothing, and never did: the second could commit after the look.
- **`export --bucket`** sees a segment that has landed before its owner does. We nearly missed that, and the audit counts such an export as a sight. It now ends only once that second is over.

`model::passing` has these, with a flaw for each. The simulator had no check of a look for SQL at all. It has one now, and a fault that stalls large commits, since nothing else leaves a commit undurable for 20 s while its node has a read lease.

## Options

| question | chosen | not chosen |
|---|---|---|
| where the older version is | A snapshot for each commit, held by the request that waits for it. It is charged and freed with that request, and the gate needs no call into the engine. | An undo list makes commits cheaper and each read pay for all pending pages. Not built: the snapshots and their copied paths are 0.9% of a profile of one database at 2,000 commits a second. |
| how a read is known | SQLite's verdict on the first statement. If a later one is no query, the run is redone on the same connection. | First words would miss `WITH` and comments. Switching versions between statements is serial too, but widens the gap between a pipeline's `SELECT` and its `UPDATE` from microseconds to a round trip. |
| changes of schema | They are not passed. | A pool of connections for each schema. |

A pooled connection may have seen a newer version than the one that it now reads. Search tables compare what they remember with each snapshot for equality, so going back is as safe as going forward, and a test holds FTS4, FTS5 and the R-tree to that.
One wrong guess was that a statement reads nothing until it runs. Our `PRAGMA data_version` reads as it is compiled, so a request that has taken any snapshot no longer chooses.

## A keyless statement that changes nothing

It was committed as a record, so that an earlier attempt of its router's could not apply after the answer. But the router says whether it has such an attempt. If it has none, and the request is no step of a transaction, there is no other copy, and it is gated as a read.
A peer that is too old to say so is taken to have one. In the simulator `CREATE TABLE IF NOT EXISTS` went from a round trip to under a fifth of one. With a key it still waits.

## The writer's turn

An interactive transaction has the turn while its first read waits for the last commit. A batch cannot commit inside it, so the least that it can wait is one of them. It waited for their whole line.
Now the batches that are waiting go after each one, for at most as long as that one took. Letting batches overtake the transaction that waits at the gate would mean running it again, and in the lab's SQL they always conflict.

A writer that waits over 5 ms for a page, while another wants the turn, gives it up, and runs again when the page has come. It does so only in its first 500 ms, so that it ends. We thought of letting it run on without the turn, to warm all its pages in one go,
but a wake now loads whole layers. An engine test shows the effect, and no workload was run for it.

## Measured

`e40cab26` against the same with all of the above, alternately, on four cores with `cloud` latency, three seeds of 20 s each. Every run's history passed the check.

| ms | before | after |
|---|---|---|
| half of `steady`, on databases of 50 KB to 1 MB: read p99 | 120, 125, 124 | 12.2, 11.4, 12.1 |
| the same: commit p99 | 176, 191, 183 | 189, 188, 183 |
| the same: CPU for a request, µs | 514, 604, 548 | 594, 558, 575 |
| four databases with 95 batches and 5 interactive transactions a second each: p99 of both kinds | 511, 490, 619 | 344, 388, 350 |
| the same: read p99 | 162, 151, 163 | 8.0, 8.7, 9.0 |

The reads' gain is from passing alone, and the commits' from the order of turns alone, since neither change touches the other kind of request.

## What is left of a commit's CPU

The profile of that one database is flat: HTTP and JSON 14%, the kernel 14, SQLite 12, the node 11, allocation 10, tokio 8, copies 8, the engine 7 and compression 6. No function has over 5%, so only the removal of whole stages will raise its ceiling. Nothing was tried.
