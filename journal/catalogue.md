# A catalogue that vouches for every record

**The problem.** A record was the root of its database, and nothing vouched for it. One that was [removed with its marker](bugs/expired_database.md) passed for an unused name,
and [an older copy](bugs/older_record_is_served.md) for the latest state. The witness must be found from the name alone, must itself be missed if it is removed, and may add no round trip to a commit, a wake or a failover.
It has to serve 100 million names with 2,500 wakes a second, on stores that may take one write a second to a key.

## The options

Requests are for Larkspire (80 nodes, 300 wakes a second, 3 million names) and for the target (2,500 wakes, 100 million names). They are arithmetic: only the last option was built.

| | writes a second | reads for a wake | why not |
|---|---|---|---|
| The epoch in each creation marker | 300; 2,500 | 1 | It can be removed with the record. A whole restart would write twice as much. |
| Parts that are databases of the fleet | few | 0, and a call | A wake waits for the failover of its part's owner. Parts need a witness too, and tools would need a node's SQL. |
| Leaves that are swapped in place (extendible hashing) | 300; 2,500 | 1 | With 40,000 leaves no two wakes share a write. |
| 64 parts, each node swapping for itself every 30 s | 141, which is 2.2 a key | 1 to 3 | A node has too few wakes to fill a batch for each part. |
| **64 parts, each with a keeper that swaps for all** | at most 27; 32 | 1 to 3 | |

## The design

**An entry is an epoch, and is made at the claim.** A `txid` at each sleep was the first idea. But a term's [serial numbers](../docs/internals/damage.md#absence-and-evidence) already tell the records of one epoch apart, so the epoch is enough.
It is known a minute before the sleep, so entries are batched at no cost in waiting, and a database has one for each wake. Entries only rise, so they can be sent twice, late or by anyone.

**No commit or wake waits for an entry.** Three things do: the log keeps an epoch's commits until then, an idle database does not sleep, and a sweep enters what it finds in a dead log before it drops that.
Carrying entries in the term's record was considered. The log has them already, and they would have added up to 150 KB to each renewal.

**Each part has a turn.** At first a quiet part took an entry at once, and then rested. With 17.5 wakes and creations a second over 64 parts, as in `steady`, every part is quiet, so by arithmetic that was about 13 of its 175 writes a second, all taken from the logs.
Now all nodes send a part's entries at the same moment, by their wall clocks, and the turns take 1/128 of the budget. That one rule replaced a rest that grew with the batch and a deferral for nodes that had no writes to spare.
Resting at the keeper instead would have held peers' calls open for half a minute, and doubled the longest lag, since a sender's next batch waits for its last.

**A replacement waits for its entry.** A deletion, an import and a fork are in no log, so a node that died just after one left its entry behind until the next wake, which may be never. They now send the entry out of turn as they begin, and swap only once it has landed.
That is one more write for each, beside their other round trips, and a wait of up to a second if the part has just been swapped.

**A part is a head and at most two runs.** The head has up to 512 recent entries, the 512 of the last spill, and the runs' indexes: about 25 KB, and 55 at the target. There the lower run has 1.5 million names in 1,024 blocks of about 36 KB, and the upper one grows to 40,000.
A spill then rewrites 1 MB on average, once in 13 s for each part: 5 MB a second for the fleet. Parts go by hash, so names that are ordered by time load them evenly, and each lies in its own shard of the bucket's keys.

**A look-up takes one round trip,** beside the read of the record. A node reads the fresh head together with a block of each run that it saw last. Because the head repeats its last spill, those runs do even if they are one spill behind.
Each of the three reads is raced by itself while the node has reads to spare. On `cloud` the slowest of three raced reads has a median of about 90 ms, by arithmetic, and the fastest of three whole look-ups 117.

| | Larkspire | the target |
|---|---|---|
| writes a second: heads; spills, with their listing and deletion | 27; 2 | 32; 20 |
| reads a second, before any are raced | 900 | 7,500, over 64 shards |
| a whole restart | at most 32 writes a second, behind the claims; no read for a claim | the same |

**In a failover that is short of reads,** a record that names an owner was at first checked only against that owner's term. A whole restart, which is bound by reads, would otherwise have needed 2.5 times as many. [Wills](wills.md) ended that exception.

**A damaged part stops listings and creations in it, and [no sound database](#a-damaged-part).** Refusing every record that it should vouch for would let one object, which can be recomputed, stop one database in 64.
No node replaces a damaged head, since the fault may be a cache's, and since that would forget the names that were removed with it. `roost upgrade` does.

**The check comes before the claim.** Claiming first would give the look-up two round trips. But that swap would raise an older copy's epoch to the one that is vouched for, and so hide it.

**Creation markers stay.** A marker lands before a creation is acknowledged, which covers the seconds before its entry, and it decides between a late creation and its abandonment. An entry could do neither unless a creation waited for a part's next swap.
The lender's marker stays too: it is one write for each database that is ever forked, a pin is in no log, and format 4 needs its code.
A creation no longer reads the lender's marker once its part is complete, so it makes three reads as before.

## What failed

The first build passed 826 of the simulator's 838 scenarios. Five of the others were costs:

| scenario | cause | remedy |
|---|---|---|
| A flood of creations, and one on three reads a second | A creation made four reads where it had made three. | It does without the lender's marker. |
| A restart that is short of reads | Look-ups were queued before the node knew that it was in a failover. | It goes by whether clients wait for reads while a sealed log is unswept. |
| Sleeps on 60 writes a second | At 14 creations a second, nearly each had a swap of its own. | Turns, by the budget. |
| A large upload on a new node | The founder's 64 writes replaced its first guess at a round trip, on which the scenario rests. | In the scenario the database's home now starts after its peers. |

A node that had not yet noticed an upgrade believed a missing record just after `roost upgrade` had finished, and made no entry for a record of format 5 that it took over. A wake now reads the record again once it learns of the catalogue.

With turns, a term's own entry came up to 2.3 s after it had joined, and `nor_if_its_terms_record_is_removed_too` failed. That entry now goes out of turn.

## What it costs

`steady`, shortened, with databases of 0.2 to 4 MB for want of disk, `quick` builds, and the nodes on four cores of a machine whose load average was 60 to 165. Six seeds, alternately without the catalogue (`ab015441`) and with it. No run had a violation.

| | without | with |
|---|---|---|
| the catalogue's writes a second | 0 | 2.1 to 2.2 |
| the logs' writes a second | 82.8 to 84.9 | 80.5 to 82.7 |
| reads a second, of 275 | 87 to 93 | 134 to 143 |
| commit p50, ms, by seed | 169, 160, 153, 165, 144, 152 | 168, 209, 174, 150, 171, 152 |
| commit p99, ms, by seed | 694, 561, 416, 565, 384, 426 | 504, 41,826, 5,137, 394, 1,118, 411 |
| wake p50, ms, by seed | 422, 400, 384, 410, 356, 377 | 427, 519, 442, 377, 435, 382 |

The counts hold in every run: one raced read of a head for each wake, and 2.6% fewer segments. A part had about 110 names, and so no runs to read.
**The times settle nothing.** Other work had the same cores during the second and third runs with the catalogue, and the fifth ran at the highest load. The best runs are 384 and 394 ms. But the three worst are all on one side, so this must be repeated on a quiet machine.

## The deliberate bugs

| bug | seeds of format 5 that caught it |
|---|---|
| `a-log-drops-what-is-not-vouched-for`, `a-replacement-outruns-its-entry` | 20 of 24 each |
| `a-spill-deletes-later-runs` | 13 of 24 |
| `a-spill-drops-later-entries` | 2 of 24 |
| `a-sweep-vouches-for-nothing` | 1 of 24 |
| `an-entry-is-held-against-an-earlier-read` | 1 of 224, so a scenario stages that race too |

## A damaged part

At first a record beside a damaged part [was believed](bugs/damaged_catalogue_vouches.md), and we had a proof that nothing else could be done. A review found that it overlooked the feed, whose batches have each database's last `txid`.

| | why not |
|---|---|
| Refuse every record in the part | One object that holds no data would stop one database in 64 until an operator comes. The repair must still decide what to believe. |
| A second copy of each part | It doubles the catalogue's writes, and whatever damages one copy is likely to find the other. |
| Refuse a record whose date in the store is much later than its last write | So is that of every record in a copied bucket, and a version that is uncovered in a versioned bucket keeps its date. |
| **Hold the state against the feed, only after a look-up has failed** | |

**The comparison comes after the replay,** since a record that names an owner is rightly behind the feed. So it is made where the earlier homes are asked, and the feed is read before the record or the record is read again.

**Batches go by time and parts by hash,** so a process reads whole batches, once for all the names of its damaged parts. It goes from the newest back, and a wake goes on once the search has found its name and passed its record's last write by ten minutes.
So a failover or a recent sleeper waits for some 300 batches. A long sleeper waits for them all: 43,000 in a busy fleet's day, which by arithmetic is ten minutes or more of one node's reads at Larkspire. Its requests time out meanwhile, where they used to be answered unchecked.
The wait ends as soon as the part is sound again. What a node recalls is outside its ledger of memory: one name and `txid` for each of the part's databases that changed that day.

**A new head begins with the feed's verdicts.** Nodes believe a head as soon as it is there, so `roost upgrade` first works out the state of each name that the feed has. One that is behind gets an entry of its next epoch, which the true record has reached, and one that is gone gets an empty entry.

**A listing fails** while it needs a damaged part. The feed could add some names, but could never show that there are no more. A backup goes on, with the names that the feed and the logs have, and takes none of those for unchanged by its version.

## What is left, and why

**The time before an entry lands** was left open at first, and so was a failover that is short of reads. We had argued that only a write for each wake could close the first. [That was wrong](earlier-homes.md).

**A part that is set back together with the record** looks sound, so nothing leads a wake to the feed. One that is damaged leaves [what the feed has forgotten](bugs/damaged_catalogue_vouches.md).

**A fleet of format 4** has no catalogue, since a node of `aa27ec44` would make no entries.

Three smaller things are not done. A spill holds its new run in memory, outside the ledger: up to 40 MB at the target. Heads and blocks have no fuzz target of their own. And nothing has run with more than a few thousand names.

## Listings

A 404 takes no listing. `GET /db` and `roost list` still take their names from the store's listings, in order, and then add what only the catalogue has in the same range. So a record that is hidden or lost is still listed, for up to three reads of each part on each page, and two more round trips.

Serving them from the catalogue alone was designed, and not built. The runs are sorted, so a merge gives the order, and a second entry at each sleep would give sizes and times. The obstacle is the promise that a listing after a 504 is never contradicted.
For that a creation must leave a trace before its deadline that a lister can find without knowing the name. Today that trace is the claim, and the store's listing finds it. These are the other places for it:

| the trace | why not |
|---|---|
| The entry, before the marker | A creation would take a round trip and a half more, and up to a second more at 64 creations a second. |
| The owner's memory, with every node asked | A listing would wait for any frozen node. A dead node's empty databases would never be listed, since they are in no log. |
| A note in a small directory, beside the claim | It still takes a listing, though in no order. A write and a deletion for each creation are 3% of `steady`'s writes. |
| **A note in the owner's log, beside the claim** | It costs no request, and would also spare replacements their wait. A lister asks each term, or reads its log. This is the one to build, once a log can hold something that is no commit. |

None of them deletes any code while nodes serve format 4, whose listings need the scan and the records' padding.
