# older_record_is_served: an older copy of a database's record was served as its latest state

**Status:** fixed in format 5, but for [a remnant](../catalogue.md#what-is-left-and-why). **Kind:** lost data. **Found by** the review of `f8073616`, among the limits that the manual admitted.

**How it showed.** The record of a sleeping database was replaced by a copy from an earlier sleep. The node that had just put it to sleep served the older rows, and gave out the later `txid`s again.

**Cause.** A record is the root of its database. Nothing else names its version, and nodes kept nothing of a sleeper.

**Fix.** A node remembers the last `txid` that it has written into each record, for one name in each 32 KiB of its memory, up to 262,144. No swap lowers a `txid`, so a read that is sent later and finds less proves damage, and the answer is `DAMAGED`.
A database wakes at its home, which is usually where it went to sleep. A deletion or an import there treats the record as lost: it asks every term whether it owns the database, and `epoch` and `txid` jump. Without that, [other nodes called the repair older](repaired_record_called_older.md), and [it forgot keys](older_repair_forgets_keys.md).

An older copy of a dead *term's* record was tried too, 5 to 200 s old, after a crash and after a drain. It lost nothing unnoticed, before this change or after. Its older watermark makes the sealer read the segments again, and a cell that has been used since is a loss.

**Test.** `a_record_that_is_set_back_is_refused_until_its_database_is_replaced`, which failed before, and `an_older_copy_of_a_dead_terms_record_loses_no_commit_unnoticed`.

**Cost.** Up to a hundredth of a node's memory, outside its ledger, and no request. A name whose record and marker were removed by hand, and which started again elsewhere, answers `DAMAGED` at its earlier owner while its `txid` is lower than before.

**What is left.** A node that has restarted, or never had the database, serves the older copy. `in_format_4_a_record_that_is_set_back_is_refused_by_a_node_that_never_had_it` is expected to fail.

**Why no fix is possible in this format.** Once a log has dropped a database's commits, no object but the record says that this database had a later wake. The terms count wakes, but only for all databases together, and only `verify` can add those up.
So a node that reads any bounded part of the bucket sees what it would see had another database been woken instead.

**What a new format could do.** Each release would write its epoch and `txid` into the creation marker, after the record's swap, and each wake would read the marker beside the record. That is a write more for each sleep and a read more for each wake, with no further round trip.
It would notice a record that is set back alone. It would not notice a restore that takes the marker too, nor `aws s3 sync`, which copies `births/` before `entities/`. No layout can notice that all of a bucket was set back.

## In format 5

[The catalogue](../catalogue.md) has an epoch that each record has reached. The sections above describe format 4.
`a_record_that_is_set_back_is_refused_by_a_node_that_never_had_it` now holds. `catalogue.rs` among the scenarios has an entry that is only in a run, and a dead owner's record that is put back before its sweep.
