# Scans of more than the caches hold

## The problem

The audit could not read back a database of 60 MB on nodes with 32 MB of disk, and emptying it broke P5 (A7 to A9). Reading ahead was
added in answer (`5ceb3da`), and never tried on that case. So we tried it: two nodes with 16 MB of cache and 16 MB of disk, an empty disk
before each test, and three databases of 57 to 62 MB that do not compress. *Blobs* has the audit's, of 3 KB to 1.1 MB. *Rows* has 116,000 of
500 bytes, with an index whose keys rise. *Random* is the same with random keys.

Every scan ran into the limit of 20 s, even the plainest. We read four causes from the code, and did not weigh them:

- What was read ahead went to the node's block cache. That protects what has been used twice and leaves little room for the rest, so eight new chunks evicted each other.
- Only a miss right beside the last counted. An integrity check goes backwards through rows and forwards within each, and an index has a page in only some chunks.
- Nothing was sent for until the scan had stopped at a miss.
- The state belonged to a layer or a database, and any other request's end reset part of it.

## Now

The engine opens a *reader* for each request that misses, and drops it with the request. `protocol::scan` sees its reads, and makes all three decisions:
whether to take a page or a chunk from the disk, whether to wait for a turn among the node's eight scans, and what to send for. It keeps no
direction, only the last 16 chunks: the more of those lie close on one side, the further it reads on the other. The reader keeps what it sent for,
16 MB at most, so eight scans take up to 128 MB beside the cache. A layer too large for the disk is not written there by reading ahead.

Seconds, one run each, on a machine that was busy compiling. A dash is a 504 after 20 s. The last two columns begin as the owner is killed, so they include the failover.

| | | full scan | `integrity_check` | a write that scans | kill, check | kill, `DELETE` and `VACUUM` |
|---|---|---|---|---|---|---|
| before | all six | - | - | - | - | - |
| 32 chunks ahead | `cloud`, blobs | 2.9 | 3.7 | 3.5 | 8.0 | 5.4 |
| | `cloud`, rows | 3.2 | 7.0 | 3.4 | 11.2 | 7.6 |
| | `cloud`, random | 2.4 | 2.6 | 3.1 | 7.8 | 5.8 |
| | `harsh`, blobs | 6.7 | 10.2 | 7.5 | 17.5 | 13.9 |
| | `harsh`, rows | 6.2 | 14.9 | 6.7 | - | 18.2 |
| | `harsh`, random | 5.2 | - | 5.6 | - | - |
| **48, and sooner in a second tree** | `cloud`, blobs | 1.5 | 3.3 | 1.9 | 7.0 | 5.5 |
| | `cloud`, rows | 2.1 | 3.3 | 1.7 | 7.9 | 6.4 |
| | `cloud`, random | not reached: see below | | | | |
| | `harsh`, blobs | 3.9 | 9.6 | 4.2 | 14.7 | 8.6 |
| | `harsh`, rows | 4.9 | 9.6 | 4.7 | 16.2 | 14.4 |
| | `harsh`, random | 4.6 | 14.7 | 11.5 | 16.2 | - |

In the simulator, on 120 chunks, a read of half of them takes 15 or 16 round trips with its wake, and a check of all and that read again 29 to 37.
`scans.rs` pins those. Both its scenarios fail with reading ahead taken out.

## What is left

Reads in no order still pay a round trip each when the disk cannot hold the layer. That is how *random* can fail, probably according to whether a merge has just
spread its index among its rows. Once, while it was being filled, an insert of 5,800 random keys ran out of time; we did not trace that.
Fetching all the children of an interior page at once would help a walk of such an index, and is not built. The default disk holds the largest database there can be.
