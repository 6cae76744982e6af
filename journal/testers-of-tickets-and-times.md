# An independent check of floods, times, S3 Express and the catalogue

A tester who wrote none of Roost held a build of about `34eba81b` against the manual, on four cores of a loaded machine. The probes are in [tests/promises/probes](../tests/promises/probes).
The tester read the source of the store's clock and of expiry, after a first odd result, to choose further faults.

## Found

| bug | |
|---|---|
| [leaping_clock_deletes_as_idle](bugs/leaping_clock_deletes_as_idle.md) | lost data |
| [leaping_clock_ends_keys](bugs/leaping_clock_ends_keys.md) | a keyed write applies twice |
| [leaping_clock_dates_commit_late](bugs/leaping_clock_dates_commit_late.md) | a time names an earlier state |
| [damaged_catalogue_vouches](bugs/damaged_catalogue_vouches.md) | an older state, or a short listing, after two outside changes |

The first three are of one kind: a node's steady clock is trusted never to jump ahead. The manual assumes clock rates only for quick reads and for a look after a 504. `aa27ec44` has all three too.

## The promises, and what was run

| probe | promises | runs | result |
|---|---|---|---|
| `floods.py` | An acknowledged write stays. A refused or cancelled one never applies, and a keyed one once. Nothing runs after its deadline, a look or a revocation. A reply is its own request's, though bodies and keys are shared among callers and databases. Reads are fresh. A calm tenant gets no 429 | 9, of 40 to 60 s. Two mixed in a node of `aa27ec44`, two had a flood that was shed, one 24 tenants, one nodes of 256 MiB, and three transactions. Seven had kills, drains, pauses, cuts or stalls | 248,987 requests in 444,121 attempts: 91,953 answered with rows, 238,100 given up or cut off, 3,068 429s, 623 refused streams, 852 504s, 4,340 cancelled, 35,722 revoked. Nothing wrong |
| `times.py` | A time names its state to 3 s, always the same one, or is refused. By export, `export --bucket`, fork and restore | 20, on one to three nodes, one of them on S3 Express. Clocks of nodes and the store jumped, drifted and stopped, beside kills, drains and pauses | 10,600 questions: 3,648 answered, 6,914 refused as unsure. The first two leads below |
| `express.py` | Listings are whole. Backups verify, restore and have all that came before them. Deleted layers go. The Python client's direct routing loses nothing | 3, with lost replies, late writes and all five faults. One had 2,397 names in one shard | 13,623 commits, 196 listings and 14 backups, of which each run's last was restored. Nothing wrong. After 7 minutes one run's dead logs and packs had gone |
| `catalogue.py` | Sound databases are served and listed. Others do not look older or unused. `upgrade` mends a part | 10 changes of a head or its runs, before the nodes started, and again on S3 Express while they ran | Every sound database was served. The fourth bug |
| not kept | The TypeScript client's direct routing | 100 s, with two kills, a pause of 30 s, a drain and a cut | 6,478 commits and 2,764 reads. Nothing wrong |

Each run of the first three ends by doctoring its record, with 10 lies (9 in the first two runs), 3 and 4. All were caught. The catalogue's probe is told none, and has a case with no change.

## Leads with no script

- **A store whose clock is over two days ahead for 20 s expires history for good.** Four of 13 databases lost theirs (`scene=store:jump:200000,12,0:drain,8,store:right,1:drain,5`), although both nodes had logged that no clock agreed with the store's. The manual allows it: expiry goes by the bucket's clock, and stands still for only a day.
- **While the store's clock drifts back by 0.6 s a second, a time can be 4.4 s off** by every node's clock before it is refused (`scene=store:drift:-9,store:drift:-9`). That is about right by the bucket's clock, which is what the manual promises.
- **The longest call of the TypeScript client took 25 s,** in the run in which a node was paused for 30. Both clients give a transaction's step 25 s at one node, which would explain it. A Python statement sent straight to a paused node took 5 s, and 1.8 through the others.

## Not run

WebSockets, TLS, suspensions and expiring tokens in a flood. Floods of minutes, or on more than three nodes. Times in format 4, in a mixed fleet, or near the end of a short retention.
The end of an S3 Express session under load. A catalogue that is changed during a failover or an upgrade. Any real cloud.
