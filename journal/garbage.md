# Missing records, and garbage that outlives its node

## A witness for each record

A record that someone removed looked like a name that was never used, and the database was served empty.

| option | cost | why not |
|---|---|---|
| An index of names | a write for each creation, to keys that all nodes share | contention, and it is itself an object with no parent |
| Write the mark before the record, or beside it | one write | a crash between the two would look like damage |
| Read the mark beside the record | a read for each wake and each failover | claims are what a failover waits for |
| Create the record while reading the mark | no serial round trip | it writes an empty record over the hole, and every reader must then tell the two lives apart |
| **An empty mark after the first record, read only when there is no record** | one write and three reads for each creation, none for a wake | chosen |

A creation takes one more round trip, a small read. The record is read again once the mark has been seen, because
both may have been created in between. A flag in the record says that the mark is there. No checkpoint or release is made without it, so a mark
that its creator did not live to write is written by the successor or the sweep.

Seeding 120,001 databases of `soak`, once each way on a machine with a load of 140:

| | seeder's CPU | bucket's CPU | bucket's memory | bucket's disk |
|---|--:|--:|--:|--:|
| no marks | 35.6 s | 9.8 s | 88 MB | 455 MB |
| marks | 40.8 s | 16.6 s | 111 MB | 485 MB |

That would be about 0.6 GB of memory and 0.8 GB of disk for three million.

An owner that finds its record removed or set back writes it again, after a fresh read lease. We first allowed that only if the
release had been sent once, since one that had landed might have had a successor. But a refused write takes two round trips, so it is always hedged,
and the repair never happened. The race that is left needs the tampering to fall within one release in doubt.

## Orphan layers

6,000 seeds left 170. An owner died between writing a layer and naming it; a garbage collector's queue died with its process; a release
landed and passed for lost; a late copy brought back what had been deleted. The successor's search, one LIST for each large database
that it inherited, saw none of those that were asleep.

| option | why not |
|---|---|
| Go through `layers/` now and then | It grows with idle databases. |
| The database's record remembers what is doomed | Nobody reads a sleeper's record, so a deleted database would keep its pages. |
| The sweep searches the databases in the dead term's packs | A database leaves the packs when it is checkpointed, which is just when it makes garbage. |
| Key layers by term, and list a dead term's | It finds what was written, but not what was dropped. |
| **The term's record lists the databases whose layers it is changing** | chosen |

The list rides on the lease. Its price is that a checkpoint which may touch a layer begins up to one renewal, 3 s, later. Requests do not
wait for that, because the round that plans checkpoints lists the database first and begins in a later round. In return a failover makes no LIST for each
database, and a merged layer is deleted at once and not after 40 s.

A search that only read the record and deleted would break rule 6, and would take layers from under an owner's old snapshots.
So it makes a swap of its own, or asks the owner, and does either only when it has found something.

## Late writes

The same seeds left 793 segments and packs that landed after their term's sweep. No delay is long enough for every write,
so six minutes is a stated assumption. The sweep is made again after it, and a node that finds itself sealed makes one too.

## Results

The simulator now fails a seed that leaves any unnamed layer, or any segment or pack of a sealed term. Waiting for the second sweep doubled
the simulated time of seeds 0 to 999 (34 to 69 hours) and did not change their CPU time (301 s and 302 s). It also exposed
[a bug in the ring](bugs.md#writes-left-in-doubt-came-back-a-round-later-and-a-healthy-node-was-sealed).
With the sweep's search taken out, 11 of 200 seeds fail.
