# Listing millions, and deleting by idleness

## The problem

A listing asked for one page of keys after another, and read each record. At about 130 ms a page, three million keys alone would take over six minutes.

## Listing

[A record's length](format-4.md#listings) removes the reads in format 4. Format 3 cannot change, so a name there still costs a read: nine minutes for three million, with all of a bucket's 5,500 a second.

`storage/store/scan.rs` makes up to 64 listings at once. With the hash first it merges the shards by name. With the kind first it spaces its listings by the hashes that the last page covered.

| option | why not |
|---|---|
| A `shard=` parameter, and clients that ask side by side | The same logic in three clients, one of which has no concurrency |
| Shard after shard, reading ahead | It must hold whole shards, so memory grows with the fleet |
| No order | One name would no longer say where to go on, which `--after` and jobs rely on |

The price of the merge is that a small page in format 4 costs 64 listings too, each of a thousand keys, since the bucket's client sets no `max-keys`.

`testing/lab/examples/seed_names.rs` wrote the records of empty databases to a `cloud` bucket, and one node with the `quick` profile listed them.
**These ran on 20 shared cores with a load average of 90 to 180.** Every listing was checked for repeats, and each whole one for its count.

| format, records | command | load average | time |
|---|---|---|---|
| 4, 1,000,000 | `list --long` | 125-150 | 37.8 s. The node took 4 s of CPU in all, and at most 127 MB; the command 2 s |
| 4, 1,000,000 | `list --long`, stopped at 60 s | 90-180 | 830,503 and 726,437 names; with `--bucket`, 950,979 |
| 4, 1,000,000 | `list --long --prefix`, of 111 names | 90-180 | 3.8 s |
| 4, 1,000,000 | `delete --idle`, of 111 names | 125-150 | 3.0 s to show them, 5.6 s with `--yes` |
| 3, 400,000 | `list --deleted` | 125-150 | 14.4 s |
| 3, 400,000 | `list --long`, stopped at 75 s | 125-150 | 9,558 names |

Extrapolated, three million take about 113 s in format 4 under that load. They are about 52 rounds, each as slow as the slowest of 64 listings, and a page is parsed, sent and printed before the next is asked for.
That extrapolation was wrong. `tests/ceilings/listing.py` later listed three million in 37.4, 41.7 and 40.6 s, with the same scan (`6b23fa79`), on the same shared cores. So nothing was built to ask for pages sooner.
In format 3 the limit at this size is the window of reads, which are taken in order, and so wait for their slowest.

## Deleting by idleness

One read of a record gives its `txid` and its date, and a record is written after its transaction. So a listing can prove that transaction N is old, and `DELETE /db/NAME/txid/N`
has the owner decide, under the lock that closes the database, whether N is still the last. "Now" is the store's date on the node's own term record, which can only be too early.
This needs no new message and no new field, so it works in format 3. The scenarios in `idleness.rs` race it with writes and a crash.

**Option: `DELETE /db/NAME/idle/30d`.** A refusal must bind its key, which wakes the database, and in format 3 that erases the only evidence of its age.

## The time of the last write

The visit that expires a sleeper's history rewrites its record. So every sleeper seemed to have been written to one retention later than it was, and with `--retain 30d`, `--idle 30d` would have taken 60 days.

| option | why not |
|---|---|
| Read each record's exact `written_at` | Nine minutes for three million |
| One bit for "visited", and subtract the lister's retention | Wrong after a change of retention, and no help after a wake for a read |
| Four more bits in every length | 8 KB more in every checkpoint |
| **Those bits only in a sleeper that had been quiet for ten minutes** | Built. Such a record is 8 KB longer on average, and a database of over 64 GB must be read |

A swap notes a date that the store has already shown, less the minute that expiry allows for early stamps, so encoding needs no clock. The steps are the likely retentions, which makes the rounding small after a visit.
After a wake for a read it can lose up to five sixths. A pause that is hidden from both of a node's clocks makes a stamp early, and so this time too.
