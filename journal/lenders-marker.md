# How a name remembers that forks share its layers

**The problem.** Only a database's record lists its forks, and only its creation marker said that there might be some. If both were removed, or the marker was copied from a backup,
a later deletion took layers that a sound fork needed: [expired_source_destroys_fork](bugs/expired_source_destroys_fork.md), [repair_destroys_sound_fork](bugs/repair_destroys_sound_fork.md).

**A listing at each creation failed.** It was built first, since layers are a witness that every release leaves. A creation listed the name's layers, beside its first read if writes were to spare, and began past their epochs.
But a listing counts against the bucket's limit on writes, and it came before the claim. In the simulator:

| scenario | its bound | with the listing |
|---|---|---|
| 300 creations at 10 writes a second, the longest wait | 150 s | 462 s |
| 2,000 creations at 100 writes a second, refused | 1,500 | 1,763 |
| five in which requests for layers hang | a creation goes on | it never ends |

It also missed a fork that has lent on and has no layer of its own, and each wake by `CREATE TABLE IF NOT EXISTS` would have paid for a listing.

**Dates were built too,** for the marker from a backup: an empty marker that is later than a layer is not the name's own. Every marker in a restored fleet is later than its layers, a copy of a prefix resets the dates,
and a keyed import rewrites the marker. The next option made it needless.

**Beginning every name at an epoch from the clock** needs no request at all. It was not built, because it would change every new database's `roost_epoch()`, and outrun the lead of backups that earlier releases make.

**Chosen: an empty object, written before the first loan.** A read finds it, and reads are plentiful. It is `jumps/<hash>/<name>/0`, which earlier releases take for a jump to epoch 0 and so pass over, and which no backup copies.
Its weakness is that earlier releases did not write it. So a wake and the scrubber add it to a database that has pins.
