# A backup is a series of generations

## The problem

A backup was [a fleet of sleepers](backup.md), and each run overwrote its only copy of a database, by name. No store swaps two records at once, so there
was no safe order for contents that had moved between names. Three rounds of fixes gave `passes.rs` and `spared.rs`, 376 lines of orders and exceptions,
and testers still found six ways to lose data: [a killed run](bugs/killed_backup_loses_rotation.md), [an old loan](bugs/old_loan_defeats_backup_order.md),
[an unreadable rename](bugs/backup_drops_unreadable_rename.md), [its fix](bugs/backup_withholds_sound_source.md), [a rename ahead of every pass](bugs/backup_misses_a_rename.md)
and [a sibling's run](bugs/sibling_overwrites_backup.md). A mistake was also carried over by the next run, with nothing to go back to.

## The design

A run writes only new keys, and ends with a manifest that is written only if it is absent. `crates/tools/src/backup/mod.rs` has the invariants.

### What names an object

| option | verdict |
|---|---|
| The database's identity, as first planned | Sleepers and fleets of format 4 have none, so it needs a second rule. A prefix that is put back from a copy has one identity with two futures. A restore to an earlier time renews the identity, and would upload every layer again. |
| A digest alone | Forks and renames would share objects. But pruning would need counts over all names, and one damaged object would stop many databases. |
| **The name, the generation that wrote it, and a digest** | One rule for every format. Keys sort as entries do, so pruning is a merge of two streams. A renamed database is uploaded again, as it was before. |

The generation's number in the key is what makes pruning safe beside another run. Without it, a run can find an object in place, and name it after a rival has
decided to delete it. With it, generation N may name only what N - 1 names and what bears N. `prune.rs` has the argument. It also follows that one manifest, the
oldest that is kept, decides what is garbage, however many are kept.

Generations are counted and not timed, so no clock can prune one. The count is stored, so a run by hand with no flag prunes nothing more than the timer's.

**The last sound copy.** A generation that lacks a database prunes nothing. Pinning only the generation before each newly unreadable name was rejected: a damaged
database can be renamed again, or be forked onto a name that is unreadable already, and each needed another case. The cost is that a backup grows, and exits 7, until the database is repaired or deleted.

### Renames

| option | verdict |
|---|---|
| More listings | No bound is exact, [as was shown](bugs/backup_misses_a_rename.md). It stays for format 4, whose older nodes leave no notes. |
| An expiring hold: while a run lasts, each replacement keeps the outgoing record | It always ends in one pass. But a run needs to write to the live bucket, which the manual's credentials cannot. Each deletion reads the hold and must first checkpoint, garbage collection and loans must respect it, and erasure waits for the run. Not built. |
| A list of forks in the parent's record | A template's record would grow without bound, and a small fork would need a swap of its parent. |
| **A note for each fork, under its parent's name** | The run only reads. Deletions do not change. A fork makes one more write, beside its first two round trips, and the note is deleted a week later. |

`renames.rs` has the rule and its argument. A run lists notes only for names that were replaced since their last copy. Nothing is added to a commit, a wake, a failover or a
restart, but for one listing by each node every ten minutes, and one by a node that creates a fleet. At 50 forks a second there are 30 million empty notes.

A run can be outrun. Following a rename takes two or three round trips and making one at least six, so that takes a run that is much slower than the fleet. After 100 rounds it reports the names
as not copied, exits 7 and prunes nothing. A run that lasts half of a note's life fails, and the next keeps what it copied. So a miss is silent only if the clock of the node that forked was days behind the store's.

My first rule followed the forks of every name that had been replaced, new forks included. It would have followed an agent's growing chain of forks for ever. A name that was vacant, and has been filled once, is now an end.

### Reading and restoring

`View` shows a generation as the bucket of a fleet, so `export`, `list`, `inspect`, `verify` and `backup` itself read one with no code of their own.

**A restore now copies every byte,** where nodes used to start on a backup in a second. Nodes cannot share the generations' objects, since their garbage collection would destroy them.
An overlay that copies each database at its first wake would need tombstones in the store's client, on the path of every request. That is the way to go if restores are too slow.
A node that starts on a backup restores the latest generation beside it, so an operator's steps for a disaster are still the same.

A copy has no leases, since the original may have granted later ones. A tester found that a restored fleet accepted an ended fence: `tests/repro/backup_revives_fence.py`.

### Size

An entry takes about 120 bytes, and a chunk has 4,096. At 100 million names a manifest has 24,000 chunks and about 1 MB, and each generation writes 12 GB of chunks.
These are estimates; the largest test has 9,000 names. A run holds a few pages of each of three listings, and the names that it must look at again.

## Tests

`roost-sim run --backups` has two operators whose runs are slowed, frozen and killed, while clients rename contents among a few names, nodes restart, and writes and deletions land late.
It reads every generation that is listed after every run. `scripts/breaks` has deliberate bugs for it. All but one fail within the first 6 seeds, and `a-fork-outruns-its-note` at seed 30.

Three more were not caught by 60 seeds, and were taken out: not following a source that an import has replaced, not following a name that contents have passed through and that is in use again,
and believing in a manifest whose number has been pruned. The seeds have no imports, and seldom the other two orders of events. Each has a scenario of its own instead.
