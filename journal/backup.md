# Backing up a running fleet

A copy of a running fleet's prefix can lose commits, which move from logs into records while it is made. Exporting every database copies every page, every time.

| what is copied | a later run costs | why not |
|---|---|---|
| Objects, logs included, in a careful order | the new objects | A pack lasts seconds, and no order keeps up with all of them. |
| SQLite files | every page of each changed database | A restore must import millions of files before it serves. |
| **Each record with its log replayed, and its layers as they are** | the records that changed, and the new layers | A merge is copied again, although no row changed. |

## Finding what has changed

Comparing records takes four reads for each database. So a run leaves a hash of the name and version of each sleeper that it has, and the next holds a listing against those.
That is 16 bytes of memory for each database. Comparing the dates of the two listings needs no such list, but rests on two stores' clocks, and cannot tell a sleeper from a database whose commits are in a log.

## A backup that has been served

A later run could overwrite what nodes have acknowledged there, and a timer that nobody stopped after a real restore would do just that. So it refuses once the target has a term, looks again every 5 s,
and never swaps a record that a node has claimed. A drill therefore costs a copy of the backup. Locking nodes out during each run would have been simpler, but the original may be lost during one.

## What went wrong

- The first version read each part of a layer whole. The store takes a whole object with no envelope for a proxy's page, and asked again for ever. Parts are now read by range.
- Saving the hashes in the loop that drives the copies could have stopped for ever: the copies held the link, and nothing polled them. This was found by reading.

## A drill under load

Four writers counted upwards, a row at a time, beside the load of [the timed run](figures-of-formats-3-to-5.md#commands-on-a-whole-fleet). They had been told of 251 to 255 rows when the second backup began.
A node that was started on that backup, beside the live fleet, showed 281 to 289 rows with no gap, and `verify --quick` passed.
