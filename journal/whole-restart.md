# Why a whole restart misses 20 s, and what would meet it

**The problem.** At Larkspire's limits [many databases are late](bugs/cold_start_late.md) after every node restarts. We counted the requests in half of `cold-start-larkspire` on `05a408a2`:
3,000 databases, with 175 writes and 275 reads a second. Attempts failed until 26 s after the kill.

| in the 25 s after the kill | writes | reads |
|---|---|---|
| databases' records | 3,059 | 2,991 |
| layers | 73 | 2,838 |
| logs and seals | 585 | 367 |
| packs, terms and members | 65 | 156 |
| all | 3,782 | 6,352 |
| seconds at the limit | 21.6 | 23.1 |

So there is next to no waste: a database costs one write and two reads. The first claims land 4 s after the kill, and the claims alone take 17.1 s more.
The two reads take 21.8 s even if they begin at once. No order of these requests meets 20 s. Both the write and one of the reads must go, and that takes a new format.

**A design, not built.**

1. *One claim for many databases.* A successor swaps the sealed term's record to name itself heir to a range of its databases. A database's owner is then found by following its record's term to the heirs, and its epoch is
   the record's plus the length of that chain. The swap of its own record is put off until its first checkpoint, as borrowed commits are now. A restart then takes some hundreds of writes.
2. *One read for each.* Each renewal of a term publishes the layers of its awake databases, in an object for each range, with their records' inline pages in packs. A successor reads those in bulk, and then only the layer that a request needs. That is 11 s at the limit.

**What makes it hard.** Every reader of a record, and every swap that begins an epoch, must first consult the chain: claims, sweeps, forks, deletions, backups and `export --bucket`. A claim of one database and a claim of its range are swaps of
different objects, so one must be made to lose. A key that is copied out of a record is no longer erased with it. And the requirements ask for a swap of each database's own record.

**Until then** about 40,000 active databases with layers fit into 20 s at these limits, by the same arithmetic. Restart nodes one at a time.
