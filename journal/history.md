# History: what was built, and where it left the design

**Status:** built for [format 4](format-4.md#history), behind its switch. [history-manual](history-manual.md) is the text for users.

## The problem

One bad `DELETE` by an agent was final, because a checkpoint discarded the commits that it took in. The design for spans, expiry and visits was on paper.
This entry records what building it changed, and what it costs.

## Where the code found a simpler way

| the design said | what is built | why, and what it costs |
|---|---|---|
| A restore names its span's base again, under one new layer | A restore copies the state, as a fork of the database onto itself | Expiry then compares a span only with the next, the owner checks no span before its swap, and two of the model's flaws cannot arise. But a restore takes time in proportion to the database, and stores it once more |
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

MEASURED

## Limits

- A search for orphans lists all of a database's objects and reads all its manifests. That is about five reads for most databases, but 260,000 for a month of one that writes 1.6 MB a second.
- A stamp is wrong by as long as the last reading of the store's clock took, if the node's own clock is wrong by less than that. It is also early by any pause that was hidden from both of the node's clocks, until the next reading.
  Expiry allows a minute for this.
- Replies are still in layers, and in runs too, as parts of their commits. A large reply is therefore kept for the retention.
- The bytes of a history are not reported anywhere.
