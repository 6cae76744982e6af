# Deleting, exporting, importing and forking

**The problem.** Each of these moves or removes a whole database, of up to 4 GiB, and must be atomic, safe in a
failover and bounded in memory. The log is built for small commits of many databases: one transaction is at most 64 MiB, is held in
memory until its checkpoint, and is what a failover has to move.

Only what was chosen was built. The other options were rejected on paper.

## A replacement is one swap

The first design made a deletion a commit. Its successors would have had to replay a commit that empties the idempotency records, and for an import
one that names layers. It would also have needed a checkpoint afterwards, to get the data out of the record. That checkpoint alone does
everything: a release that writes other pages and one more transaction. It ends the epoch, which kills open transactions and makes all older
commits void by rules that were there already. The path of an SQL request gains one test, of a repeat's reply being empty.

- **Keys stay and replies go.** Without the keys a retry would re-create the database. Without erasing, rows would stay in the record for good,
  since idempotency records expire only while a database is awake.
- **Deleting nothing binds its key**, at the price of a record for that name. Otherwise: a client hangs up, retries, is told 404, creates the
  database, and the first copy deletes it. A refused fork binds none, since that would take a commit in a database that is in use, and its late copy destroys nothing.
- **A read does not re-create a deleted database**, although it does create a new one. A forgotten poller would undo every deletion.

## The bytes pass the owner by

Streaming through the owner would end every transfer with its owner, and put the load where the database's requests are. Reading the bucket with no
help from the owner fails under writes, because merges delete layers. So the owner checkpoints, hands out the record, and keeps its layers for 40 s at a time.
The reader, `StoredPages`, needs only a record and ranged reads.

An import's layers bear the owner's live epoch, so the rule for [orphans](garbage.md) covers them unchanged. The price is that a failover of
the target means writing them again, from the spool. Layers that forks share would make a fork instant, but need counts of references across
records, and deleting a database would no longer delete its data.

A layer is built in memory, so a large import is several. With the limit of four, the next checkpoint would have merged them all, in memory.
Merges now leave such slices alone. So a database that shrinks or is mostly rewritten can keep up to its imported size in dead pages.

## Judging a file

The file goes to a spool on the disk, because checking and rewriting it need random access. SQLite reads it through a second VFS on the
node's own `Disk`, so the simulator's disk faults reach it. A list of dangerous schema objects would lag behind the sandbox, so the schema is run in the sandbox instead.

**`PRAGMA integrity_check` is not always whole.** A test that forged the count of free pages was accepted. In SQLite 3.55.0 the check takes a first root page of
zero to mean that it is partial, and a view or virtual table has that root. It then leaves out the free list, unused pages and pointer maps. Which table comes first depends on a hash.
So a file with any view or virtual table was rewritten, which made all three anew, until [a patch](bugs/backup_refused.md) had the check cover them.

## What was deleted stayed in packs

A pack went when none of its commits was needed. One database that is read for ever and never checkpointed keeps its pack for ever, and with it
the commits of any other, deleted since or not, and by then perhaps owned elsewhere. Now a pack is rewritten five minutes after it first holds something needless.
The 15 minutes that are promised cover the longest of that, a round of an idle node's ring (about 7), and the search for late layers (6).

## Measured

`roost dev --nodes 3 --latency cloud`, a release build, one run, on a 32-core machine whose load average was about 50. All requests went through one
node. Rows were 1.9 KB of hexadecimal, with an index on a random number. The times are in seconds.

| file | import | first query | export | fork | delete | that node's peak memory so far |
|---|--:|--:|--:|--:|--:|--:|
| 52 MB | 1.7 | 0.7 | 1.2 | 2.4 | 1.0, 1.3 | 100 MB |
| 1.16 GB, pages of 8 KiB | 41 | 1.0 | not timed | 33 | 0.2, 1.1 | 161 MB |
| 4.24 GB | 231 | 0.8 | 94 | 122 | 0.5, 1.2 | 199 MB |

It started at 27 MB. The first and last exports were the imported files, byte for byte. Slices are written one at a time; overlapping them has not been tried.

## Checks

Half of the simulator's seeds have a client that does all four to a pair of databases, among reads, writes, transactions and repeats. Each round of its
answers must fit some order. 2,500 seeds found nothing. Of 300 seeds, these breaks failed:

| break | seeds |
|---|--:|
| `keys-dropped-at-a-deletion` | 109 |
| `an-export-skips-the-checkpoint` | 95 |
| `no-gate-on-replacements` | 44 |
| `the-spool-is-trusted` | 2 |
