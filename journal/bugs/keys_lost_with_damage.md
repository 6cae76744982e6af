# keys_lost_with_damage: a repeat applied again once its damaged database had been restored or deleted

**Status:** fixed; [closed as a limit](../../docs/internals/damage.md#limits-of-the-assumptions) in that a reply that the damage destroyed cannot be given again. **Kind:** wrong answer. **Found by** someone who showed it in the simulator; it is not recorded who.

**How it showed.** In the simulator: a keyed write, a checkpoint, a flipped bit in the database's record, an import of its backup, and a repeat of the write within its ten minutes.
In the same way a repeated import undid the restore, and a repeated `COMMIT` was told that it had not committed.

**Cause.** The damaged object was the only one that held the key, and the lack of a record was still taken for proof that the request was new.

**Fix.** `repair/lost_keys.rs`. The node cannot tell a repeat from a new request, but the client can. So a replacement that lacks some records leaves a notice. While that lasts, a write, a deletion, an import or a fork
under a key that has no record gets 409 `KEYS_LOST`, unless the key begins with a stamp that the refusal names. Such a key was made after the loss. The Python client and the commands send
the request again under one, if no earlier attempt of theirs is in doubt, and otherwise say that the outcome is unknown. Reads, the steps of a transaction and requests with no key go on as before.
The database's age jumps too, so a baton from before gets `BATON_EXPIRED` where it got `TRANSACTION_LOST`.

**Test.** In the simulator's `repeats.rs`, `a_repeat_does_not_apply_again_once_its_damaged_database_is_restored`, its twin for a deletion, and `a_commit_whose_record_was_lost_with_damage_is_not_called_lost`.
In `salvage.rs`, `a_repeat_of_an_import_whose_key_was_lost_does_not_undo_a_restore`. All fail without the fix. One test for each of our clients shows that it goes on writing.

**Cost.** Availability: for ten minutes of such a database's waking time, and at most twenty by the wall clock, a client that sets its own keys must stamp them to write. Our own pay one more round trip and commit for each write.
Protocol: one more error code. Nothing stored changes its layout.

**Attacked.** In the simulator, four more ways were found. Each has a test that failed before it was mended.

- A repeat of a deletion or an import replaced the damaged database, which might have been repaired. That request cannot be asked for a stamp, since any client must be able to restore. So the keys of those requests are now kept
  in the creation marker too, for twenty minutes. One that is there, and has lost its record, gets `DAMAGED`: `a_repeat_of_an_import_whose_key_was_lost_does_not_replace_the_damaged_database` and the test after it.
  It costs each keyed deletion or import a write and one or two reads. The marker has one more field, its last. If a node dies between that write and its swap, a restore needs a new key.
- A node's own retry of a keyless write applied again, if the damage and the restore fell within its 20 s. A call now says whether an earlier one is in doubt, and if so ends in 504:
  `a_nodes_own_retry_of_a_keyless_write_does_not_apply_once_damage_has_taken_its_key`. So while a notice lasts, a write that meets a failover may get 504 though it did not apply.
- The same retry of a keyed deletion was told `KEYS_LOST`. Its client had sent only one copy, and so would have stamped a new key and deleted again: `a_nodes_own_retry_of_a_deletion_whose_key_was_lost_ends_in_doubt`.
- A refusal costs a stream its TEMP objects. The stream is told, so nothing goes to the wrong table, but `roost shell` lost them at each write. It now keeps the stamp: `commands_go_on_writing_to_a_restored_database_that_refuses_plain_keys`.

The marker's keys were attacked in turn, and in the simulator a repeat got past them in two ways.

- A key was noted once, when the owner first heard of it, so the note of an import that took twenty minutes ended as it applied. A note is now renewed once it is a minute old,
  which costs a slow import a write each minute or two: `the_note_of_a_slow_imports_key_lasts_as_long_as_its_record_would_have`.
- A marker that the store denied was taken for one with no keys. Now it must be missing from a listing too: `a_marker_that_the_bucket_denies_for_a_while_lets_no_repeat_through`.

Races for the marker were only read: each write is a swap from what was read, and keeps the other field. While `births/` stalls or is denied, a deletion or an import with a key waits, and may end in 504.

With real nodes, the first build of version 2 served a database whose age had jumped, passed calls both ways, and read the new markers. It refuses no repeat, and hashes a stamped key differently, so finish an upgrade before restoring.

**A marker that is lost too.** Nothing then knew the key of a deletion or an import, and its repeat replaced the damaged database. So it did if another request had meanwhile written a new, empty marker.
Now whoever finds the marker lost writes one with a notice. For twenty minutes, a keyed replacement of the damaged database gets `KEYS_LOST` unless it bears that notice's stamp. One with no key goes ahead.
`nor_does_one_whose_marker_was_lost_too` and the test after it failed before. It costs a client that sets its own keys one more attempt at such a restore. That refusal binds no key, since the database can commit nothing.

That was attacked by reading only. The notice is consulted only for a damaged database that lacks keys, so no ordinary import or deletion is refused, a first one included. A marker that only looks lost is replaced by a notice, which covers its keys, and `jumps/` keeps its epoch.
While a cache spoils every copy of the marker, each attempt gets a new stamp, so only a restore with no key goes through. The proof below stands.

**Why no fix is possible** for the first reply. It was computed from a state that has gone, and its only stored copy is in the object that was destroyed. Two histories that differ only in that reply leave the same bucket, so no node can give the right one in both. It gives an error.
`a_repeat_gets_its_first_reply_once_its_damaged_database_is_restored` is expected to fail.

A wall clock that is over ten minutes ahead of the replacing node's ends a notice early.

**A proxy's own copy.** Our clients took a new key whenever no attempt of theirs was in doubt. But a proxy may have sent a copy unasked, which applied before the damage. The refusal now says how old the notice is.
A client whose call is older than that, and whose reply may have come through a proxy, reports an unknown outcome. It compares two lengths of time, so its clock need not be right.
See `test_a_write_whose_key_was_lost_between_two_copies_of_a_proxy_does_not_apply_again`, and its twin in TypeScript. An owner of an earlier release gives no age.

## The proof, in full

Let a keyed `INSERT ... RETURNING random()` be answered, and checkpointed, so that the log has dropped its commit and only the record holds its reply. Two histories differ only in the number that was returned.
Overwrite that record with the same garbage in both, and restore the database from a backup that is older than the write. Every object in the bucket that depends on the number is now gone or, being encrypted under a key that only the record held, unreadable.
Replace the nodes. Any node's answer to the repeat is a function of what it can read and of the request, which are the same in both histories, so it differs from the first reply in at least one. An error is the only answer that is wrong in neither.

In format 5 the notice is a field of the record, and no longer an idempotency record. The double write through an owner of an earlier release has gone with those releases.
