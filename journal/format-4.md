# Format 4: history, shared forks and cheaper wakes, designed together

**Status:** built, [with these departures](#where-the-code-left-the-design). New fleets have it, so its layouts no longer change.
Two of its protocols are [modelled](#the-models). Every size and count of requests below is arithmetic, unless it is said to be [measured](#against-format-3-measured).

## The problem

Six wishes each change what is stored. One at a time they would be six upgrades, and several would undo each other.

| wish | what format 3 does |
|---|---|
| Restore any commit of the last day, or month | A checkpoint discards the commits that it takes in |
| A fork in under a second at any size | It copies every page: 3 s for 50 MB, measured, and never on a narrow link |
| About two reads for a wake | The record, then each layer's index, then pages: three to five, measured. Reads bound a restart |
| Kept replies that never stop a busy database | They lie in the layers' heads, and a successor reads them all, so they are capped at 256 MiB |
| A deletion that erases, wherever the bytes lie | Blanking, rewriting of packs, and nine deferred searches, with three open bugs |
| Many ranges of keys, and quick listings | Each kind of object has its own prefix, and a listing reads every record |

What stays: one record for each database, changed only by compare-and-swap; the hot pages in it; the log, its seal and its packs; GC intents;
the creation marker; and all of [the rules](../docs/internals/design.md#the-rules).

## Words

| word | meaning |
|---|---|
| **life** | A name's existence from a creation to a deletion. It has a random id of 64 bits and a random key of 256. A salvage begins one too. An import and a restore do not |
| **object** | An immutable blob of one life, made of *sections*. Over 4 MB it is in parts, as today |
| **layer** | A section of pages, in *chunks* of up to 64 |
| **run** | A section of consecutive commits, with their replies |
| **key table** | A section of idempotency records without their replies |
| **span** | A stretch of history: a *base*, which is the layers of one checkpoint, and the runs that follow it |
| **pin** | An entry in a parent's record that keeps objects for one fork. In the child's record the same arrangement is a **loan** |
| **hold** | An owner's promise, in memory only, not to expire a span that a transfer is reading. Today's snapshot pin is one |

## Keys

`fleet` gains a *layout*, fixed when the fleet is created. No swap spans two keys, so a record can never move.

| object | a new fleet: hash first | a fleet that began in format 3 |
|---|---|---|
| record | `<s>/entities/<name>` | `entities/<hash>/<name>` |
| creation marker; jump | `<s>/births/<name>`; `<s>/jumps/<name>/<epoch>` | as today |
| object | `<s>/layers/<name>/<epoch>/<n>[.<part>]` | `layers/<hash>/<name>/<epoch>/<n>[.<part>]` |
| segment or seal | `<s>/log/<term>/<cell>` | `log/<term>/<cell>` |
| pack; overflow | `<s>/packs/<term>/<writer>-<n>`; `<s>/overflow/<term>/<n>` | as today |
| term's record | `<s>/terms/<term>` | `terms/<term>` |
| `fleet`, `policy`, `rules/`, `placement`, `members/`, `searches/` | as today. They are few, and are listed whole | as today |

`<s>` is a *shard*, from `00` to `3f`. Another count would be another layout. A database's shard is the top bits of its name's hash.
A term's is the top bits of its id, and of four ids a node takes the one whose shard is furthest from any member's.
So the log, which writes all the time, earns the very ranges on which a failover's claims and reads then burst.

This is built, and [ranges-of-keys](ranges-of-keys.md) has the figures, and the budgets that find each range's limit. Only the node's `Store` knows the layout.
A fleet is created with the hash first unless databases have been seeded in the other layout.

**Options.** With 16 shards, a store that split anywhere but at their edges would leave ranges uneven. With 256, each page of a listing by prefix
costs 256 requests. To spread one log's cells over all shards would be more even still, but a sealer and a sweeper list a log, and would need 64 listings for it.
An upgraded fleet gains everything but the ranges and the listing by prefix. A backup to a new prefix could give it those, if it rewrote each record in format 4. Today a backup keeps the layout.

## Objects

    record    name, epoch, owner, revision, txid, replaced, age, page_count, serial, wakes, has_marker     as today
              life, key          the key is absent while the name stands for no database
              written_at         the time of the last commit
              doubt              none, or "a deletion is announced": see "What format 3 squeezes in"
              unused_offs        the callers that have left foreign keys off
              borrowed           commits that are still in dead terms' logs
              layers             newest first: a reference, and the layer's map
              key tables         a reference and the newest age in each
              open span          its base, its first txid and time, and its runs
              closed spans       for each: first txid, first time, time of closing, whether a replacement began it, and its manifest
              loans, pins        see "Forks"
              visit_due          when the note that will bring a visitor is due, if one has been left
              inline             hot pages, the newest commits and the newest keys: 160 KB in all, as today
              padding            see "Listings"

    object    [ layer | run | key table | span manifest | pin table ]     any of them, each sealed apart
    layer     chunk, chunk, ...       chunk: the numbers and lengths of its pages, and then the packed pages
    reference home (name and life), epoch, n, offset, length, the section's key, and the loan if it is not our own

A checkpoint still writes at most one object, and none while all fits in the record. There is one exception. A run lives for the retention, and would keep a
dead layer with it. So a layer that is larger than both 256 KB and its run is an object of its own, written beside the other.

A list that would pass 16 KB in the record (spans, runs or pins) has its older half moved to a section of the next object, and the record keeps one reference to that. Such references
are folded in the same way, so a month of the busiest database is three levels deep.

### The index in the record

A layer's *map* is the set of its page numbers, as runs or as a bitmap, and the length of each chunk. For 50 MB that is at most 1.6 KB and 0.8 KB,
where today's index of every page is about 100 KB. The rank of a page in the set gives its chunk, so a miss is one ranged read with nothing read before it.
The maps may take 32 KB of a record, which is enough for about 600 MB. Beyond that the largest lie at the heads of their layers, and are read beside the claim, as indexes are today.

A wake that expects to need the pages reads each layer whole, beside the claim. On a narrow route it reads nothing until a miss. The format allows both.
The disk's cache is keyed by object and chunk. Objects never change and each chunk proves itself, so the cache is good across a sleep and a restart, and for all forks of one template.

**Options.** The whole index in the record would nearly double each swap of a 50 MB database. One index object beside the record costs a write at each checkpoint.

### Replies apart from pages

A successor needs to know *which* keys have been used, and needs a reply only if a repeat comes. So a key table has, for each idempotency record, the key, the
request's hash, the step and the `txid`: about 28 bytes. The reply stays in its commit, in a run. A final refusal's few words stay in the table, since they must outlast a deletion.

At 800 commits a second with replies of 2 KB, ten and a half minutes are 14 MB of keys, where they are 1 GB today. A repeat of a commit that has left memory costs one ranged read,
for which a run has a small index of its blocks. If that read fails the client is told that the outcome is unknown, and the request is never run again, because its key is in the table.

Key tables are merged among themselves and expire by age, so a merge of layers no longer waits for unread replies. A read never needs them. A write waits for them, and they are read beside the claim.
Keys expire by waking time and history by the store's, so a sleeper's span may expire while its replies are live. The same swap then keeps those replies in a run that has no changes in it. With `--retain 0` every run is of that kind.

**Option.** A section of replies beside the runs would store each reply twice.

Format 3 now has [a first form of this](kept-replies.md): a key table after a layer's index, with the replies left in that layer. Runs still gain three things over it.
A merge of pages no longer copies replies, an import need not read them, and their bytes are counted with history, so a quota need not keep them in memory.

## What format 3 squeezes in

Four facts have no field in format 3, since an earlier build would drop it. Each gets one, and the upgrading claim translates it.

| fact | in format 3 | in format 4 |
|---|---|---|
| A deletion is announced | A revision that is a multiple of 100,000, which an ordinary checkpoint can reach by chance | `doubt`, among the fields that a ranged read of the record's head gives. It also sets "read me" in the [padding](#listings). Every later swap clears it |
| A creation was abandoned | A marker that is not empty, but holds only defaults. Any later use of the marker erases the verdict | The marker has `verdict`, *created* or *abandoned*, and the id of the life that it speaks of. It is written once for a name, and later swaps of the marker carry it over |
| A caller has an unused `foreign_keys = OFF` | An idempotency record under a fixed key, committed again every two minutes so that it never expires, and spared by key tables | `unused_offs`: up to 400 hashes of callers, each with what ends it. A commit may carry a new list in the place of its idempotency record, and a replay takes the last. It never expires, so the renewals go. A deletion, an import and a restore empty it, and a fork begins with none |
| A layer has a key table | An odd size of its parts | The record's own list of key tables |

The list of callers takes up to 7 KB of the record. It is not encrypted, and says nothing of the data.
The upgrading claim reads the old record for it from the layers, beside its swap, so it writes the list as "unknown" and its first checkpoint fills it in. While it is unknown, the owner looks where format 3 does.

## A key and an id for each life

All that a database puts outside its record is encrypted with AES-256-GCM, after compression.

| what | its key is derived from the life's key and | nonce |
|---|---|---|
| a commit in a log | the term and the epoch | `txid` |
| a section | 128 random bits, drawn when it is built | the number of the chunk or block |

A term's id is random and is written to one bucket only. So no nonce comes twice, even if a record is put back, or a backup is served beside the original.
A write that is sent again has the same bytes. A commit's checksum covers the ciphertext, so packing, sealing and mending need no key.

**A deletion is one swap, to a record that has no key.** From then on no segment, pack, overflow object or late copy can be read, wherever it lies and whenever it lands.
No late write can bring the key back: every write of a record is conditional, the record is never removed, and no version of it comes twice.
The idempotency keys, with no replies, go into the new record or a table of the next life. The owner then deletes the old life's objects, which is now a matter of cost only.

This is erasure and not secrecy, since whoever reads the record has the key. It has three limits, which the docs must state. A bucket that keeps old versions keeps old keys.
A lost record now takes its log's commits with it, where today only its layers are useless without it. And a fork keeps whole layers, with any pages in them that were already hidden when it was made.

**The id** is in each object's key and each log's index. A replay takes only commits of the record's own life, so a name that was salvaged or given up by hand can never
be continued from an old log, whatever its epoch. `jumps/` and the term's memory of its epochs (`wal/epochs.rs`) then guard nothing, and go. Clients are still promised
that `epoch` and `txid` never fall, so a salvage still jumps them, by the clock and the marker.

Ids have no order. So a sweep still drops a commit only for a record of a *later epoch*, whatever its life. A record of another life and no later epoch may be an old copy, and is damage, as now.

**Options.** A key for the whole fleet erases nothing. A key in an object of its own costs a read at each wake, and makes a deletion two writes that can be torn apart.
Giving a fork its parent's key would let it read the parent's history, and would keep that readable after the parent's deletion. So a reference holds the key of its own section and no more.

## Waking, and one way to recover

A claim always **borrows**: it writes the record as it found it, with a note of the dead term's commits. It replays them in memory, and its first checkpoint writes them.
Replay into the record and spills go, and commits reach the history by one path. A claimant that would be the fifth borrower in a row, and a sweeper, write the checkpoint's object first, under a drawn number,
and name it in their one swap. The argument for today's spill covers that object.

This does not pay on format 3. A fleet that is still at format 2 may not borrow, and a sweeper and the fifth borrower have no checkpoint's object to write, so replay into the record
and spills would both stay. And every database with commits would cost a second write after a failover, when writes are scarcest. In format 4 that write is the one that keeps its history.

A read of a sleeper needs no claim if the record, read after the request arrived, names no owner. An object that has gone meanwhile means "read the record again".

## History

This section describes what is built. [history](history.md) says where that left the first design, and what it costs.

A checkpoint or a replay keeps the commits that it takes in: in the record while they are under 256 KB, and then as a run, behind the checkpoint's layer if that is small.
Before it adds them, a checkpoint **closes the span** and begins another, whose base is the layers and inline pages of the record that it replaces, if

- the span's commits are larger than both the database and 16 MB, or than 64 MB, or are in 128 runs; or
- the span would cover more than a quarter of the retention.

An import or a restore closes it too. The closed span's manifest stays in the record until the next run is written, and is then a section of that object. Sixteen of those become a *group*, and sixteen groups a larger one.
Only a base keeps layers. Those that a merge makes and drops within a span are deleted at once, unless a run lies behind them.

**The state at a transaction** is its span's base with the span's commits replayed up to it. That reads at most one span, however long the history is.
Each commit has a time, which only rises within a life, so a time names a transaction.

**Options.**

| | to reach a transaction | stored | expiry |
|---|---|---|---|
| Keep every record, and all that it names | one read | all that merges ever wrote, which is several times the commits | deletes |
| Undo: keep each checkpoint's old pages | an object for each checkpoint since: 43,000 after a month at one a minute | commits, and their pages again | deletes |
| One base, rolled forward | up to the whole retention | least | rewrites the base, even a sleeper's |
| Keep the logs' packs | every term that ever owned it | commits | by term, but no `txid` can be found without an index of all terms |
| **Spans** | one span | up to twice the commits | deletes |

### Time

*Store time* is the store's own date on the node's term record, which the node renews and then reads once a minute, or eight times in a shorter retention.
A commit is stamped with the node's wall clock, held between the earliest and the latest time that this date and the monotonic time since allow. No database wakes before the first reading.
Expiry uses the last date alone, which can only be too early, and allows a minute more, or a quarter of a shorter retention.

### Expiry

1. The owner picks the oldest span, if the next began more than the retention ago. The open span goes once its last commit is that old. While a transfer has a pin, that age is as of the pin's start.
2. It reads that span's manifest and the next one's. The garbage is what the first names, and neither the next nor the record does.
3. It swaps the record for one without the span. This rides on a checkpoint, and has one of its own only when it is well overdue.
4. Only if that swap is known to have won, it deletes the garbage, under a GC intent.

**Why step 2 is enough.** A base takes its layers from the base before it, or has new ones. So a layer that the next base lacks is in no later base.

A search for orphans holds its listing against all manifests.

**Sleepers.** An owner's swap that leaves history, and finds no `visit_due` in the future, sets one and leaves a note under `searches/`. The database keeps its GC intent until the note has landed, and a sweep leaves the notes that a dead term owed.
One note serves all that a node swapped in 10 s, and that is due at about the same time. The visitor reads the record, and leaves if `visit_due` is in the future, since another note is coming.
If there is no owner it expires what is due, by a claim that releases at once. It leaves the next note if history remains. So a database is visited at most four times in a retention,
however often it sleeps, and never again once its history is gone. A visitor wakes a database whose layers are mostly pages that it has given back, so that they are merged away.

Rows that SQL deleted are in the history for less than twice the retention. History is not counted in a quota of stored bytes, since a tenant at its limit could then not delete its way out.

### Restore and export

1. The owner checkpoints and begins a pin, as for any export, and gives its record's history too.
2. The node that took the request reads the span's runs, replays them in memory, and reads the base's layers. An export streams the pages, and ends here.
3. A restore or a fork shares those of the base's layers that the latest record still has. It writes the other pages under the target's epoch, as an import does.
4. The owner makes a replacement: one swap that names the new layers, closes the open span, adds a transaction and the idempotency record, and ends the epoch.

The state before a restore is the end of the span that it closed, so a restore can be undone.

**Safety rests on no pin.** A restore names no object that only the history has, which its owner checks at the swap. So its span may expire once it has been read. It applies only in the epoch in which it began, so it cannot undo a deletion.
A reader that misses an object reads the record again: if the span has gone it says 410, or cuts the export short, and only otherwise is it damage.
It can never read wrong bytes, since no key is used for a second object, and each piece proves itself.

## Forks

1. The child's owner claims the name, in some epoch *e*. It refuses if a database is there.
2. The parent's owner swaps its record to add a **pin**: the child's name, *e*, and the layers of a state that the record still names. This is the checkpoint that a fork needs anyway. Forks that wait share one swap, and one list of layers.
3. Only once that swap has won, and **only in epoch *e***, the child's owner swaps in a record with a new life, the parent's inline pages, a **loan** (parent, *e*), and references to those layers. It has no history from before, and no key but its own idempotency record.

A fork at an earlier transaction pins the parent's latest layers too, names those that the earlier state had, and writes the rest as its own. Its time grows with what has been merged since.

A record *uses* a loan while its layers, its history or **its own pins** name anything under it. So a fork of a fork pins only its parent, whatever the depth, and reads each layer straight from its home.
A deleted parent's record keeps its pins and the loans that they use, and no key. A child never merges a borrowed layer merely for its size, and takes it in only once most of it is hidden.

**Unpinning** is done by the parent's owner, or by a claim that releases at once.

1. Read the child's record. If it uses the loan, or is missing, unreadable or of an epoch before *e*, keep the pin.
2. If epoch *e* has not ended, **fence** it: have the child's owner release it, or swap it if the owner is dead. If that is not known to have won, go back to 1.
3. Swap the parent's record for one without *that* pin. Then delete what nothing names any more, and if a loan is no longer used, tell its lender.

A child that stops using a loan tells the lender at once, and keeps its GC intent until a note to the same effect has landed. The parent leaves a note when it pins, for the fork that is abandoned.
A note only says where to look, so one that comes early, late or twice is harmless. A deletion thus passes up a chain in a few round trips for each link.

**Why no layer goes too soon.** Only the swap of step 3 can make a record use the loan (parent, *e*), and it can win only in epoch *e*. So a record that is past *e* and does not use the loan
never will, and the pin is needless for good. Until then the pin is in the parent's record, so the parent neither deletes the layers nor gives up its own loan of them. By induction the same holds up to their home.

**Why none stays for ever.** A pin waits only for pins that were made after it, so pins form no cycle, even if names do.

**Options.** A count of references cannot be retried safely, and says nobody's name. A pin as an object of its own makes deletion rest on a listing that found nothing.
Pinning at each layer's home costs a swap for each ancestor, and a template's record would be written for every descendant. A pin that expires needs a clock for safety, and a renewal by sleepers.

## Listings

LIST gives each key's length and date. The record is padded so that its **length says the rest** (`format/src/summary.rs`). The remainder of the length by 1,024 is either
0, for "read me", or says that the database exists, whether it has an owner, and its size, rounded down by under 6%.

That costs 512 bytes a record on average, and no request. It is written by the same swap as what it describes, so it cannot disagree with it.
Three million names are 3,000 requests. In the hash-first layout each shard is in order of name, so a prefix is 64 listings.

A record says "read me" if its creation or deletion is in doubt, and a listing then asks the owner, as it does today. So does a deleted name's: if a length could say
"no database", a record that was cut short might hide its database from a listing. Lengths are believed only in a hash-first fleet, which has never had a record of format 3.

The time that a listing gives is the record's date, which no write of a sleeper is later than. Any wake or visit moves it. The design had three more bits for how long before that date the last write was.
They are not built, since a record's bytes would then depend on when it is encoded. Deleting by idleness must decide by `written_at`, under a claim.

**Options.** An empty object with the figures in its name is exact, but costs a write and a delete at each sleep, and can be torn from the swap.
Adding up a listing of `data/` is exact too, but pages through all history. A catalogue database puts a second commit in every creation.
If exact figures turn out to be wanted, a ranged read of the records on one page of the listing gives them.

## Requests

*L* is the number of layers, which is at most four in 64 MB. Writes of the log are shared, and are counted as a round trip only.

| operation | reads | writes | round trips | format 3 |
|---|---|---|---|---|
| creation, to its first commit | 2 | 2 | 3 | the same |
| wake, to its first commit | 1 + *L*, and large key tables | 1 | 3 | 1 + *L*, and then pages; 4 or more trips with a miss |
| one read of a sleeper | 1, and 1 for each chunk missed | 0 | 1, and the misses | 2 writes |
| claim after a failure | as a wake, and its share of the packs | 1, and its next checkpoint | 3 after the seal | all live replies; up to 3 MB in the swap, or a spill |
| checkpoint or sleep | those of a merge | 1 or 2; 3 with a large layer | 1 or 2 | 1 or 2 |
| repeat of an old request | 1 or 2 | 0 | 1 or 2 | 0 |
| fork | 3, and the parent's wake | 4, and the parent's wake | 4, with the parent's wake beside the first two | every page, read and written |
| restore | a manifest, and up to one span | 2 | about 5 | |
| expiry: awake; asleep | 2; 3 | 0 or 1; 1; and deletes | | |
| deletion | 0, and the manifests | 1, and deletes | 1 | nine listings besides |
| listing 1,000 names | 1 | 0 | | 1,001 |

## From format 3, under load

1. **Deploy** the new build a node at a time. It reads both formats, writes 3, and marks its entry in `members/` with 4. It can still be rolled back.
2. **`roost upgrade`** raises `fleet` to 4, if every open term is so marked. An earlier build can no longer start.
3. **Each node**, when it next reads `fleet`, renews its lease with a term record of version 4. Only after that has landed does its log hold a commit of format 4. It does not restart, and nodes do this at different times.
4. **Each database** changes at its next claim by such a node. That swap gives it a life and a key, so the key is in the bucket before any commit that needs it. An epoch has one format.
   A database that never sleeps is released and claimed again by its own node, at the pace of handovers. Its history begins then.
5. **Its old layers stay where they are,** named by references that have no key and no map, until ordinary merges take them in. A fork may pin them.
   A sleeper is never touched, so records, layers and logs of format 3 stay readable for good.

A node that has not reached step 3 and meets a record of format 4 reads `fleet`, and takes that step first.

**A process of the earlier build that was frozen through all this** can do no harm. To seal a term it must swap the term's record. Either that beats the renewal of step 3,
and the log has nothing of format 4, or it finds a version that it does not know, and stops. It refuses a record of format 4 in the same way, and deletes nothing on the word of a record that it cannot read.
It never lists `data/`. It may claim a sleeper of format 3, and what it then writes is good format 3.

Two things linger in an upgraded fleet. Data that was written in format 3 has no key, so deleting a database that ever had any still needs the deferred searches, and the eraser stays while a term of format 3 is unswept.
And the length of an old record means nothing. So once the last epoch of format 3 has ended, `fleet` notes the store time, and a listing reads the head of each record that is older, as it does today.
For three million sleepers that is nine minutes at 5,500 reads a second. An operator who wants better can have them all claimed once, in the background.

## Zones and large fleets

`placement` gains **seats**: every node's name, zone and handicap, kept for ten minutes after it has gone. With them a range's successor is in another zone, and the fullest of hundreds of nodes has a tenth more than the mean.
An earlier build would pass over them and find other homes, so only a fleet of format 4 writes them. They are built: see [zones](zones.md#successors).

A roster in one object is no longer planned. [A restart now reads few records](large-fleets.md#a-restart) in any format.

## The five bugs

| bug | what becomes of it |
|---|---|
| [late_layer](bugs/late_layer.md) | A late copy is ciphertext with no key. The scrubber removes it, for its cost |
| [refused_segment_keeps_rows](bugs/refused_segment_keeps_rows.md) | So is a segment that stays. The empty segments that chase it can go, and so can the rewriting of packs after five minutes |
| [damaged_term_keeps_packs](bugs/damaged_term_keeps_packs.md) | So is a pack that cannot be rewritten. Blanking goes |
| [returned_pages_stay](bugs/returned_pages_stay.md) | A release that leaves a merge undone sets `visit_due`, whoever makes it and with `--retain 0` too. The visitor merges |
| [long_fork_given_up](bugs/long_fork_given_up.md) | A fork moves one record. A fork at an earlier transaction and a restore still upload, so they must be limited by progress and not by time |

The first three are closed only for data that was written in format 4. Their tests must then try to *decrypt* all that is in the bucket with every key that is in it: a search for plain text would pass whatever happened.

## The models

`cargo test -p roost-model -- --nocapture forks:: history::` visits every state, and prints the shortest way to each failure.

| model | size | states | flaws, all caught |
|---|---|---|---|
| `forks` | 3 names, 3 forks between any of them | 26,440 | a pin of what the parent has dropped; a creation beside the pin, or in a later epoch; unpinning with no fence, after a lost fence, or by name; overlooking a child's own pins; asking about the layer and not the loan; collecting despite pins |
| `history` | 4 spans, 2 owners, 1 transfer | 839,787 | deleting before the swap, after a lost one, what the next base shares, or what a restore named again; restoring a span that has expired; expiring despite a hold; a hold on what a swap in flight expires; taking expiry for damage |

Three of those flaws are the obvious design, and are why the text above is as particular as it is.

- **Asking whether the child still names the layer** leaks. Fork A to B, delete A, begin to fork B back to A, and delete B: each record's pin keeps the other's for ever. A loan has an identity for that reason.
- **A pin for each child's name** loses data. The review of an abandoned attempt takes away the pin of its retry.
- **Comparing a span only with the next** loses data once a restore has named old layers again.

They do not cover encryption, the upgrade, notes and visits, or a pin on a span that is expiring, which `forks` sees only as a parent that drops its layer. Those are for the simulator.

## What to measure first

- **Visits, when the retention is short.** At 120 s nearly every sleep is followed by one, which is a third swap beside the wake's and the sleep's: up to 300 more writes a second at 300 wakes.
  At 24 hours, three million databases cost 35 to 140. If the first is too much, let a visit wait for spare budget. Late expiry breaks no promise.
- **Commits in the record** fill its 160 KB sooner, so more checkpoints write an object. They repeat the pages beside them, so compress the two together.
- **Encryption** should cost about a microsecond for a commit, and some tens for a chunk. A miss on the disk's cache must not pay for a whole chunk, so the cache may have to keep pages, with checksums of its own.
- **A template's record** takes a swap for each batch of forks, and some stores allow one a second. A fork's p99 would then be over a second there.

## Where the code left the design

| the design said | what is built | why |
|---|---|---|
| Objects are under `data/`, and their keys and the logs' indexes have the life's id | Both are as in format 3, so `jumps/` stays | A log's bundles are then the same in both formats, and an upgrade changes no term's record |
| A chunk of 64 pages is encrypted as one | Each page is, and a map has a byte for its length | The disk's cache reads single pages |
| Key tables are sections, and replies lie only in runs | Both are still in layers | A wake reads the head of each layer that has live keys, with its pages |
| A claim always borrows | It borrows on a slow or full link, or if its commits would add over 256 KB of history to the record | See [below](#always-borrowing) |
| A life has an id | It has only its key | Nothing read the id, since a commit of another life fails to decrypt |
| A fork may pin layers of format 3 | It copies them | See [forks](forks.md) |

## Against format 3, measured

`steady` with 6,600 stored agents, 100 + 130 s, seed 1, at `2a6f52da`. One run of each, on four cores apiece, keeping a day's history. Neither had a violation.

| | format 3 | format 4 |
|---|---|---|
| commit p50, p99, p99.9 | 136.5, 251.5, 359 ms | 137.0, 253.8, 354 |
| wake p50, p99 | 371, 665 ms | 357, 676 |
| creation p50, p99 | 357, 678 ms | 354, 712 |
| CPU for a request | 600 µs | 575 |
| writes; reads a second | 131.6; 89.7 | 131.6; 73.7 |
| dollars for a million commits | 0.341 | 0.338 |
| KB written for a commit: all; records; layers | 13.1; 1.4; 0.3 | 15.0; 2.6; 0.9 |
| a node's peak memory | 953 MB | 1,157 |

The last two rows are history's price: each commit is written once more, and waits in memory until then. `steady` allows 14 KB, so format 4 misses that mark.

### Always borrowing

`always_borrowing_against_replaying_into_the_record` kills one of three simulated nodes that hold 300 databases. These are the middle of three seeds.

| each database's log; link | as built: back in; writes | always borrowing |
|---|---|---|
| 1 KB; 1 GB/s | 2.64 s; 92 | 2.64 s; 184 |
| 100 KB; 1 GB/s | 2.65 s; 92 | 2.64 s; 276 |
| 100 KB; 4 MB/s | 8.72 s; 139 | 2.64 s; 278 |
| 400 KB; 40 MB/s | 2.62 s; 276 | the same, since both borrow |

On a wide link it takes two or three times the writes and gains nothing, so it was not made the rule. But the third row shows that the rule is wrong for many middling logs on a narrow link:
it asked for 1 MB in one database, and not whether the link was full.

A claim that would save 64 KB now also borrows if the link is congested, or if its record finds no room in the link's window in time. Its wait for a token does not count, since borrowing costs writes.
The turn's size had left the record's history out, and now has it.

| 100 KB in each log: back in; writes | 1 GB/s | 4 MB/s |
|---|---|---|
| as it was | 2.65 s; 92 | 8.72 s; 139 |
| waiting one round trip for room | 2.64 s; 184 | 2.63 s; 276 |
| **and 400 ms more** | 2.73 s; 92 | 2.63 s; 276 |

One round trip was too short: even on a wide link, a crowd of claims takes several to get through a window of 8 MB.

### The upgrade, on real nodes

`tests/upgrade/run.py` replaced four nodes of `d96828e8` one at a time under 700 commits a second, upgraded the fleet, and then killed and wiped two nodes.
There was no violation in 136,265 requests, and none of the sleepers' 464 objects changed. The longest wait was 3.1 s, on a very busy machine.

## Making it the default

Eleven Rust tests failed in format 4 alone. `ROOST_TEST_FORMAT=3` stays, hidden, for the tests of fleets that have not been upgraded. One seed in three has format 3, and half of the others upgrade from it.

| test | cause | what changed |
|---|---|---|
| The scrubber's two | It listed one shard in a step, so an empty fleet's round took 21 minutes for layers and 64 for logs | The system: a step is one listing that runs on from shard to shard. Listing 64 shards at once would have broken its one request in 10 s |
| `stalls::a_large_upload_is_tried_…`, 3.2 s against 3 | By arithmetic: a new fleet's first nodes made 64 listings to learn that it had no terms, and those samples moved their estimate of the link | The system: that check takes one listing. So the test's 3 s rests on a fresh node's estimate |
| Two that bound a record's length | Padding | They leave it out of the count |
| Two forks that must be slow | A fork no longer copies | They run in format 3, and as forks of an earlier state in format 4 |
| Two that plant records | A listing believes their lengths | They plant padded ones |
| `a_layer_in_parts_…` | The claim borrows, so the layer comes with its checkpoint | It waits for that, after both kills |
| `few_of_one_tokens_listings_…` | One listing is 64 requests | It counts listings |

`overlaps::a_peer_that_falls_silent_…` took 11.16 s against 10 on one draft, and passed on the next with no fix aimed at it. The rule of health that it tests has since been [replaced](health-by-race.md).
A review found that the stories of garbage, which ran with no history, no longer tested the default. They now run with a retention of 60 s too, which found no leak.

At `bf52065a` with the new rule for borrowing, the upgrade test had no violation in 135,920 requests, and its longest wait was 2.2 s.
