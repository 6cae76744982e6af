# Replies that stay in their layers

## The problem

A database kept every reply to a keyed write in memory for ten minutes, and its successor had to read them all before it could take a write. So they were capped at 256 MiB.
With no fault at all, 800 keyed writes a second with replies of 2 KB reached that after 328 s, and were then all refused for 307. And [a smaller successor](bugs/smaller_successor.md) refused them at much less.

A successor needs only the keys. But the layout could not change, since a fleet must be able to roll back.

## Options

| | why not |
|---|---|
| Raise the cap | A gigabyte of memory for one database, and of reading in its failover |
| Read the replies once, and keep only where they are | It bounds memory, and leaves the failover as slow |
| Store the keys in the place of the replies, and those elsewhere | An earlier build would tell a repeat that its reply had been deleted |
| A table of the keys' first 8 bytes alone | A fifth of the size. But a deletion must carry over each key's request and refusal, and would have to read every reply for them |
| **A table of the same blocks, with their large replies emptied** | |

The table goes at the end of the index's envelope, where earlier builds ignore it, and the replies stay where those look for them. It is made by the code that empties replies for a deletion, and held by the code
that holds whole blocks, so the one new thing in memory is a block's place in its layer. A step of a transaction and a reused key are judged from the table, with no read.

A wake must know of the table before it reads, to know how much to read and to charge. An earlier build would drop a new field of a layer's reference, but keeps the size of its parts, which has always been even. So an odd size says it.
A mark in the nanoseconds of the newest record's time was weighed too, but an earlier build could write that by chance.

## Measured

One node on `cloud`, with 800 keyed upserts a second that return their rows. The node is then killed, and each of 200 clients repeats its first request to a successor. One run each.

| rows | for | writes refused | repeats that got their first reply |
|---|---|---|---|
| 20 KB | 90 s | 0 of 72,000 | 200 |
| 2 KB | 580 s | 0 of 464,000 | 200 |
| 2 KB | 900 s | 0 of 720,000 | 0: those keys were 15 minutes old and had expired, so they ran again |

A database with 400 replies of 200 KB also went from this build to `d96828e8` and back, twice, with a kill each time. Every repeat got its first reply from both.

## What stays

- **Under a storage quota there are no tables.** No quota counts replies, and their memory is all that keeps a tenant from storing gigabytes of them.
- **Small replies** gain nothing, since a row of the table is about 45 bytes. The cap of 256 MiB still applies to what is held, which is some thousands of writes a second for ten minutes.
- **A merge copies replies,** and reads them back from the bucket to do so. **An import** writes them all again, so it is refused while there are over 256 MiB. [Format 4](format-4.md#replies-apart-from-pages) ends both.
- A salvage keeps only what the tables have, so a repeat from before it is told that its reply was deleted.
- An earlier build that inherits more than 256 MiB refuses writes until they expire, as it would have done with its own.
