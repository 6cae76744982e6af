# Wills: many databases pass to their heirs with one write

## The problem

After a restart of every node, each database in use cost a write and two reads. [S3's limits do not allow that](whole-restart.md) for 60,000 in 20 s, in any order.
The write and one of the reads had to go.

The hard part is not the heir. It is the sealed owner, whose checkpoint, release, deletion or import can land at any later time. A claim makes that swap lose, and an inheritance makes no swap.

## The options

Only the last was built. The others were ruled out by argument.

| | why not |
|---|---|
| Keep the last term in a released record, and have every wake ask whether that has an heir | The term may be sealed between the question and the wake's swap. |
| Log an epoch's end before its swap, and inherit only the epochs that have no end in the log | This was the plan. It leaves the late *checkpoint*, which changes the record's version and may delete layers that the heir is reading. The heir's first swap must then lose, read the record, and merge two states. It also needs a log record that is no commit, and adds a round trip to every handover and replacement. |
| A chain of heirs, whose length gives the epoch | Every reader would follow a chain of any length, to speed up only a second restart within a minute of the first. |
| Heirs by rendezvous hashing over a list of terms | The hash would be part of the format, and would disagree with homes that zones and load have moved. |
| **The owner lists what it will not swap, in its own record** | |

A renewal and a seal are swaps of one object. So a promise that goes out with the lease is either withdrawn before the seal or kept for good, and there is no late swap to reason about.
GC intents already work that way, and a checkpoint was already planned one renewal ahead for them.

Two more choices kept it small.

- **A record that has an heir counts as a claim that borrowed.** That state existed: a claim that has landed, whose commits are in a dead log, and whose owner may not have it open. So sweeps, backups and later claims needed one function that makes such a record, and no rules of their own. The simulator checks an inheritance by the rules for claims.
- **Only the list is needed for safety.** The copies of the records are a cache, so they can be missing, damaged, late or dropped. That is also what lets a sweep drop their keys at once, whatever else is damaged.

[The design](../docs/internals/design.md#wills) has the rules.

## The model

`testing/model/src/wills` has three terms, each of which may claim, sweep, checkpoint, release, replace, bequeath and inherit, from any record that it has ever read. A backup reads beside them.
It found nothing in the design. With every sealed term still waking databases, it has 1.2 million states for one will and two commits. With only unsealed terms doing so it has 3.2 million for an heir's heir, and 2.8 million with a backup.
Each of its 17 flaws is caught. A lost record and the catalogue are not in it.

## What we got wrong

| | found by |
|---|---|
| An owner that had handed a database away refused every caller who took it for the owner, since "the record does not name us". An heir is not named either. The database was down for good. | 3 of 300 seeds |
| A sweep gave the catalogue every epoch in a dead log. An heir's log is one epoch ahead of the record, which would then have passed for an older copy. | reading |
| A repair that replaces a database while its owner's record is lost left a copy in that owner's sheets. Put back, the record would have let a later heir serve the deleted database. | reading |
| A pack is cut into one piece for each successor. A node that restarts in a fleet of 80 is the home of all 79, and would have read each by itself: about 600 reads for its log, which is 9 s of its share. It now reads its predecessor's packs whole. No run is large enough to show that. | arithmetic |
| Only a term's record said that an heir's log continued a database, so an older copy of it lost that heir's commits. It now has a create-only copy. With that removed too, the next heir finds the commits among [the earlier homes](earlier-homes.md) and refuses. | reading; then an independent tester |
| Each sheet had one key, which was dropped five minutes after a withdrawal. So a deleted database could be read for that long, where a deletion promises erasure with its answer. Dropping the sheet at each withdrawal would have left none, since databases sleep all the time. Each copy now has 16 bytes of key in the term's record. | an independent tester |
| When the first run of the whole restart took 22.5 s, we blamed the priority of the sheets' writes. In fact the test had killed the node before most databases had been awake for 5 s. | counting requests |

## Measured

Quick builds on a quiet machine of 32 cores, 7700e96f against 3674240d alternately, with seeds 21, 22 and 23.
The two workloads ran side by side, on 10 and 22 cores, and were shortened to about 80 s each. The host was starved during the first run without wills.

| longest wait, s | mark | without wills | with |
|---|---|---|---|
| `cold-start-larkspire`, full size | 18 | 33.6, 25.6, 21.6 | 13.8, 14.1, 14.1 |
| its violations of P5 | 0 | 3,273, 2,406, 1,661 | 0, 0, 0 |
| `zone-loss` | 5, **missed** | 18.1, 6.2, 9.3 | 6.1, 6.5, 6.5 |

`freeze` and `power-cut` were not run. In `zone-loss` the bystanders' p99 was about 3.1 s in both builds, against a mark of 350 ms, and nobody looked into why.
A node's memory grew by 50 to 110 MB. The simulator's whole restart (300 databases, 1/200 of S3's limits) takes 14.0 s when all are listed, and 22.5 to 26.3 s when about 130 are.

As landed, with the earlier homes: `1b7b60ce`, quick, on a machine of 32 cores, with seeds 31, 32 and 33. Two workloads ran side by side, each for 30 to 45 s of warm-up and 42 to 45 s of load. There is no run of the build before, so this shows no gain by itself.
The host kept the cores waiting for 1,120, 352 and 2 s in all during the three runs of the first two workloads.

| longest wait, s | cores | mark | measured | violations | others' commit p99, ms |
|---|---|---|---|---|---|
| `cold-start-larkspire` | 10 | 18 | 14.2, 10.6, 13.1 | 0, 0, 0 | |
| `zone-loss` | 22 | 5, **missed** | 11.0, 6.9, 6.1 | **86**, 0, 0 | 4,864, 3,590, 3,277 |
| `freeze` | 16 | 4 | 3.81, 3.58, 3.72 | 0, 0, 0 | 259, 197, 196 |
| `power-cut`, with 8,800 stored | 16 | 4 | 3.45, 3.66, 3.70 | 0, 0, 0 | 206, 199, 198 |

**The kind of those 86 violations was not kept.** They came in the starved run, in which no request went unanswered. [Starving that seed on purpose](final-figures.md#the-86-violations) gave only late answers.

In `zone-loss` each seal takes 0.4 to 0.6 s. The longest waits are of databases that were waking or asleep, which no will lists, and which now wait for the seal too. Their steps were not measured.
The others' p99 is probably an effect of the short run. An attempt that goes to a dead node waits out its 3 s, and two seconds of a third of all attempts are 1.6% of 42 s, but 0.4% of the whole workload, which had 292 ms. That is arithmetic.

`tests/faults/restart-small.toml`, which was expected to break P5, had a longest wait of 12.2 s and no violation, in one run of a development build on four cores.

## What it costs

- A term that makes a will writes each awake database's record once more, and about once again in merges: some 200 KB for each wake or checkpoint. That takes about one write in 5 s. Its record grows by about 26 bytes for each database.
- A swap that nobody planned waits for a renewal. That is one round trip, or up to a second more just after another renewal.
- An inherited database that nobody asks for is woken by the sweep, and so takes two writes where it took one. The dead term is swept two minutes later than it was.
- A seal that names heirs takes one more write, and each heir one read, beside its first segment. Every seal of a peer takes one more read.
- A deletion within a minute of a death may have to swap the dead term's record first.

## What is left

- **A second restart within about a minute** finds few databases in wills, since heirs have yet to swap and list them.
- **Nodes that come back under new names** are each the home of a part of every dead term's databases, so each reads every dead term's indexes. That is the square of the fleet, with or without wills.
- **The busiest databases are in no will,** since they are checkpointed every few seconds. They decide the longest wait in `freeze` and `power-cut`.
- No path for one database could go: a claim is still how a sleeper wakes, and how a small fleet fails over.
- **A database that is in no will** now costs a failover up to two more reads, of the catalogue's runs. No run has had enough names for a part to have runs.
- The model has neither the copy of the record nor the keys. Seeds catch three of the deliberate bugs, and scenarios three.
  `a-bequest-is-taken-twice` long went uncaught, since a second guard hides it: a claim is not plain while the heir's own log remembers a later epoch. Its scenario keeps that log busy until it has forgotten, and the bug then loses a commit.
