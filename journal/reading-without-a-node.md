# Reading the bucket without a node

**The problem.** `verify` and `export --bucket` matter most when the whole fleet is down. Then no term has been sealed, and the newest
acknowledged commits are only in packs and segments. A reader that took the record and its layers alone would give an old database and say nothing.

**Options.**

- *Seal the terms, as a node would.* That takes write access, and beside a running fleet it would end healthy terms. Not tried.
- *A second reader of logs.* It would drift from the one that the simulator checks. Not tried.
- *The sealer's own `Tail`, told that each free slot holds a seal.* Chosen. Packs, the rule that commits stop at a gap, and the replay are the successor's
  code too. `node/src/inspector` adds only what to do about change.

**Change.** With no seal the log is not fixed, and there are four ways to see a fault that is not there, or to miss a commit:

| what happens meanwhile | what the reader does |
|---|---|
| a checkpoint lets the packs drop commits that the record, as read, lacks | reads the database's record after the term's |
| a pack or a layer is merged away | reads the record that named it again |
| a slot is read as free, lands, and is named by a later segment that is read | reads that slot again |
| the ring comes round over the old watermark, or a sweep empties it | reads the term's record again after the segments |

A term's segments are read once for all its databases; when a pack goes, only its record is read again. A log that is older than a record is harmless: it gives fewer commits, and all that were acknowledged before the command began.

The first version compared the record's version after the replay, and read the whole log again when a pack had gone. It was right, and starved: beside 24 writers, two of them
committing 900 KB at a time, with `cloud` latency and one node of three killed, five loops finished 2 verifies and 10 exports in 70 s. Reading the record last, and keeping the segments,
made that 16 and 38. Neither run had a false alarm or an export that lacked a commit. The tests had not shown it, because their bucket has no latency.

**Listing.** Keys begin with a hash, so a prefix saves no listing. Whether a name is deleted is in its record, which may have 160 KB. The listing
reads the first 256 bytes, unchecked, and asks further only about a deleted name that has an owner. A marker for each deleted name would save those reads, at the price
of another write in every deletion and in every first write after one; it was not built.
Against a stand-in for S3 on loopback, `list --deleted --bucket` printed 3,000,000 distinct names in 13 s, in 32 MB of memory (a debug build).

**A fault that this turned up.** Writing down what a node does with a newer format showed that it did two wrong things. A sealer recorded a newer segment as a loss, for good,
and a log replaced a newer segment in its ring as if it were damage. Both threw away the reason why a label could not be read. No test had made an object newer; the simulator's `newer.rs` now does.

**`doctor`'s estimate.** It draws commits from the write times that it measured, each waiting for the first of the segments that carry it. On the test bucket's `cloud` latency,
with 300 samples, it gave p50 128 ms and p99 228 ms for 80 nodes. `peak` on 80 machines measured 139 and 258.
