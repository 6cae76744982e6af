# What "not found" proves, and noticing an older record

## The problem

Any 404 was read as "no such key". With a proxy answering 404 for the databases' records during a sweep, 100 of 100 databases lost an acknowledged
write: the sweep found no record that named the dead term, concluded that nobody needed its packs, and deleted them. `verify` found no damage afterwards.
It also passed a copy whose records were taken 100 s before its log, and a node on that copy answered "no such table" for a table with 76 acknowledged rows.

Both have one cause. A record and a log that had nothing to say about each other were taken to agree.

## Believing a reply

| option | outcome |
|---|---|
| Require `NoSuchKey` in the body of a 404 | Necessary, but a credential service may send any body, and `object_store` wraps its errors as it does the store's. So they are marked where they arise. |
| Require a request-id header | Not tried. Compatible stores need not send one. |
| Judge successes too | Chosen. `object_store` parses a listing with defaults for every field, so nothing in it tells a stranger's page from an empty listing. A 200 with an ETag was a write that had won. |
| Ask for every object as a range, whose reply must state its length | Not tried. Stores differ on ranges of empty objects. Only the seal makes a misreading permanent, so only it confirms by a range. |

HEAD was used for empty ranges. Its 404 has no body, so one byte is read instead.

Two things went wrong on the way. The first rule for a page was "begins with `<` or `{`", which also fits about one in a hundred of the random objects that
`doctor` writes; that was seen by reading, after it had landed. And I believed that checksums made a truncated reply harmless. A scenario in which a proxy
halves whole objects showed otherwise on its first seed: the seal recorded the damage for good, and a durable commit was no longer recoverable.

## Credentials

`object_store` renews five minutes early, in the request's path and under a lock. One node, a stand-in for EC2's metadata service that grants 200 s,
and a client writing in a loop for 10 s with a timeout of 2 s, one run each:

| the service | writes that succeeded before | after |
|---|---|---|
| answers | 95 of 95 | 98 of 98 |
| says 404 | 0 of 5 | 97 of 97 |
| hangs | 0 of 5 | 98 of 98 |

Falling back to the old credentials after an error would not have covered the hang, so the renewal moved to the background. The library does not reveal the
expiry, and it is not needed: the store refuses expired credentials itself. Web identity, Google and Azure go through the same wrapper, and were not run.

## Noticing an older record

| option | why not, or what it cost |
|---|---|
| Look for a gap between the record and the log's first commit | It misses a database that has gone to sleep, whose commits have all left the log. A gap is also normal after a crash. |
| Publish the oldest serial number in use (a low watermark) | One database that stays open and is only read would pin it. |
| Publish all serial numbers in use | Chosen. With 750 open databases a term's record grew from 79 to 834 bytes. No request is added. |
| Have a sweep release every database that names the term | A write for each idle one. It releases only those with commits in the packs, and lists them, at 8 bytes each. |
| Look through unswept logs at every wake of a sleeping database | It would slow all wakes during a failover. `verify` and the sweep look instead. |

The sweep's list is by name *and epoch*, because a dead node's last claim may land after the sweep.

With that, the copy above fails `verify`, and a node on it answers `DAMAGED`. But a copy in which the database slept both when its record was taken and when
the log was still passed, and was served with 0 of 76 rows. Nothing about that database is left to contradict it, so the contradiction has to be in a total.
Summing epochs would have needed no new field in the database's record, but sweeps raise epochs too, and two sweepers can both believe that they won one swap.
So wakes are counted, on both sides, and that copy now fails `verify` by one wake. The total cannot name the database, and no node can use it: one
that is started on that copy still serves 0 rows.

## The tests

The first scenario of a lying bucket passed with the sweep's fix taken out. It also cut listings short, which hid the dead term from its sweeper, so no sweep
ever ran. With the two lies apart, it fails without the fix. The simulator's audit now checks at every write that no term supersedes a record which is in the
bucket, and that the terms never count more wakes than the databases, since either would be a false alarm.
