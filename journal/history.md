# History: what was built, and where it left the design

**Status:** built for [format 4](format-4.md#history). [docs/history.md](../docs/history.md) is the text for users.

## The problem

One bad `DELETE` by an agent was final, because a checkpoint discarded the commits that it took in. The design for spans, expiry and visits was on paper.
This entry records what building it changed, and what it costs.

## Where the code found a simpler way

| the design said | what is built | why, and what it costs |
|---|---|---|
| A restore names its span's base again, under one new layer | A restore is a fork of the database onto itself. It keeps the base's layers that the present has too, and copies the rest | Expiry then compares a span only with the next, the owner checks no span before its swap, and two of the model's flaws cannot arise. But a layer that has been merged since is stored once more |
| A transfer puts a hold on its span, by a message of its own | The owner's expiry stands still while any transfer has a pin, for up to an hour | No new message. Safety never rested on holds: a reader that misses an object reads the record again, and says 410 |
| A run has an index of blocks | A run is one encrypted piece, of the very bytes that the log compressed | A commit is compressed once. A reader replays a span from its start in any case |
| A span's base is the checkpoint that closes the last one | It is the record as it was *before* the span's first commits | A sleeper with no history has no span, and a replay adds commits with no I/O. So it works for a claim that replays, spills or borrows |
| A span may be as large as its database | It closes at 64 MB of commits before compression, or at 128 runs | A reader replays it in memory, and no list of runs is ever folded. A database of gigabytes has more bases, which share their layers |
| A deletion reads the manifests | It drops the history, and has the database searched for orphans | So does a node with `--retain 0`, and expiry that meets a damaged manifest. One listing and one swap more |
| A run shares an object with a layer of up to 256 KB | Up to 4 MB for a day's retention, and 140 KB for a month's | At S3's list prices a write costs what 6.5 MB do for a day |
| A stamp is the store's last date plus the time since | It is the node's wall clock, held within what that date allows | Dates are rounded down to a second. "Note the time, delete, restore to that time" would often have kept the deletion |
| A visitor that finds an owner does nothing | It leaves the next note, unless `visit_due` is in the future | An owner that dies with no commit in its log is passed over by the sweep, and its database's history would have stayed for ever |

## What needed care

- **A search for orphans asks the owner,** which knows only the spans that are in its record. An object that was listed before it was named could be in a flushed span by the time
  that the owner was asked. So the searcher passes on only objects that are no newer than the record that it read.
- **An object holds a layer, runs and manifests together,** and goes only when the last of them does. A flush always gives the open span a run, even an empty one. The spans that name an object are then consecutive.
- **A dead term may owe notes,** and a replay leaves none. Its sweep leaves two for all the databases in its log and its GC intents. The scrubber replaces a note that is a whole retention late.
- **A repeat must name its first copy's transaction** in `Roost-Txid`, or a client would restore to a later state than it saw. Blocks of idempotency records now keep their `txid`s after their end, where earlier builds do not look.

The simulator's first 400 seeds found three mistakes, all in the replacement. A spill flushed the span that had just been closed, so the layers that only it named were deleted. A check for gaps
dropped the history of a database that had commits since its checkpoint. And a replacement that gave a database its first life began a span that lacked those commits, so an older state was given for their `txid`s.
A reader now also refuses a span that ends before the transaction that it was asked for.

Seeds 56 and 678 of format 4 later found a state that expired early. A refused restore binds its key by a transaction that changes nothing, and that had counted as the end of the state before it.
So a client's last write could not be restored a moment after a bad `DELETE`. A span now says since when its base has been the state, and a point from then on is given that base. Expiry did not change.

Of history's 15 deliberate breaks, eleven are caught within 61 seeds of format 4, and the other four by seeds 163, 508, 857 and 970.

Of 720 seeds after that fix, one (438) expired a span with no GC intent published. By its trace, a fork's pin still kept the span's only layer, so nothing was garbage yet. Expiry now takes an intent then too.

## Under faults on real nodes

`tests/repro/restored_states.py` holds each restore, fork and export against what a client read in the transaction that made that state. In its first run of 70 s, with a retention of 25 s,
three kills, three freezes and two drains, clients saw 2,851 states. 27 restores, 26 forks, 42 exports and 29 exports from the bucket alone were right, and none of the 7 refusals came early.
With restores that share layers, 150 s and 16 faults gave 5,161 states, 228 right answers, and 34 refusals, none early.

Trying it as a user found that an interactive transaction's own `txid` could not be had from either client, and that the manual's way to be rid of deleted rows, a fork, no longer works now that forks share layers.

## What it costs the main job

[The manual](../docs/history.md#what-it-costs) has the table, of one pair of runs at `aa097b6a`. The p99 (2.5% more) and the CPU (0.8%) are within their marks. Two figures are not.

**Upkeep writes are 24% higher, where the mark is 15.** Of 6.5 more a second, 4.4 are records, and those were still rising at the end. A sleeper costs two swaps, and its visit a third.
In `steady` no sleeper wakes twice, so a long run would have 8.75 visits a second at this scale, and about 40%. These options are arithmetic. The last [has since been built](archives.md), and the memory below given back:

| option | upkeep | why not |
|---|---|---|
| Put visits off for hours | about 8% in a short run | It only moves the writes past the end of the run |
| Never visit a history that is small beside its database, and refuse its states by their age | 8%, and the visits to large histories | Deleted rows would stay readable in a sleeper's record for ever, to save $5 a million sleeps |
| One object for the runs of all that a node puts to sleep in ten seconds, deleted whole when its time is up | about 10%, and records half as large | A release would wait for that object, or the log keep its commits until then. It is the right next step, and a change of format |

**The largest node has 18% more memory.** Each commit waits for its checkpoint as the LZ4 bytes that the log took. Compressing them together with zstd might halve that, and the stored bytes too,
for perhaps 10 µs a commit, on nodes that are shorter of CPU than of memory. Reading them back from the log's packs would take none, and several reads for each sleep. Neither is built.

In `soak --scale 0.06`, for 600 s with a retention of 120 s, the history's bytes level off. These are the megabytes of the two buckets' files:

| seconds | 60 | 150 | 240 | 330 | 420 | 510 | 570 |
|---|---|---|---|---|---|---|---|
| `--retain 0` | 209 | 285 | 356 | 354 | 386 | 391 | 416 |
| `--retain 120s` | 204 | 332 | 477 | 555 | 558 | 590 | 609 |

At the end they had 0.80 and 1.13 bytes for each live byte. So that workload's mark of 1.0 is met only with `--retain 0`.

## A restore that shares

The first restore copied every page, and took 3.0 s for 50 MB. Naming the span's base again, as the design had it, would break the rule that the spans which name an object are consecutive.
But a layer that the *present* still has can be named again with no such harm, and most of a database lies in layers that outlast a day. So the frontend copies only the pages whose newest version is in no such layer.
The owner checks that the kept layers are still in its record, and the third try keeps none. A fork of an earlier state does the same over an ordinary loan of the parent's latest layers. Nothing stored changed.
Our first test of this failed, by a wrong guess: a database that was filled within the state's own span has an empty base, so all of it is replayed and copied. That is at most one span.
[large-transfers](large-transfers.md) has the times.

## Limits

- A search for orphans lists all of a database's objects and reads all its manifests. That is about five reads for most databases, but 260,000 for a month of one that writes 1.6 MB a second.
- A stamp is wrong by as long as the last reading of the store's clock took, if the node's own clock is wrong by less than that. It is also early by any pause that was hidden from both of the node's clocks, until the next reading.
  Expiry allows a minute for this.
- Replies are still in layers, and in runs too, as parts of their commits. One of over 8 KB is left out, since a tenant could otherwise store a day of them under any quota.
- A record holds up to 256 KB of history, which a second wake within the retention reads and writes again. No workload has measured that.
- The bytes of a history are not reported anywhere.

A later seed found history that never expired. A node replaced a database, set the time of its visit, and died 30 ms later with the note still in memory.
A sweep makes up for such notes from the dead log, but a replacement is in no log, and the next owner trusted the record. A replacement now writes its note before its swap.

## Wider reads hung a fork

With more than four stretches read ahead, three of ten forks of 200 MB in format 3 got no answer in 40 s, on two cores. By reading, a fork does not poll its reads while it waits for a write, and those reads had all of the link's room.
Each read is now a task of its own, which gives its room back when it ends. Twenty such forks in twenty then took 0.4 to 2.0 s.
