# keys_lost_with_damage: a repeat applied again once its damaged database had been restored or deleted

**Status:** fixed; open for a repeat that itself replaces the damaged database. **Kind:** wrong answer.

**How it showed.** In the simulator: a keyed write, a checkpoint, a flipped bit in the database's record, an import of its backup, and a repeat of the write within its ten minutes.
In the same way a repeated import undid the restore, and a repeated `COMMIT` was told that it had not committed.

**Cause.** The damaged object was the only one that held the key, and the lack of a record was still taken for proof that the request was new.

**Fix.** `database/lost_keys.rs`. The node cannot tell a repeat from a new request, but the client can. So a replacement that lacks some records leaves a notice. While that lasts, a write, a deletion, an import or a fork
under a key that has no record gets 409 `KEYS_LOST`, unless the key begins with a stamp that the refusal names. Such a key was made after the loss. The Python client and the commands send
the request again under one, if no earlier attempt of theirs is in doubt, and otherwise say that the outcome is unknown. Reads, the steps of a transaction and requests with no key go on as before.
The database's age jumps too, so a baton from before gets `BATON_EXPIRED` where it got `TRANSACTION_LOST`.

**Test.** In the simulator's `repeats.rs`, `a_repeat_does_not_apply_again_once_its_damaged_database_is_restored`, its twin for a deletion, and `a_commit_whose_record_was_lost_with_damage_is_not_called_lost`.
In `salvage.rs`, `a_repeat_of_an_import_whose_key_was_lost_does_not_undo_a_restore`. All fail without the fix. One test for each of our clients shows that it goes on writing.

**Cost.** Availability: for ten minutes of such a database's waking time, and at most twenty by the wall clock, a client that sets its own keys must stamp them to write. Our own pay one more round trip and commit for each write.
Protocol: one more error code. Nothing stored changes its layout.

**What is left.** The request that replaces the damaged database is not asked for a stamp, since there is no record yet to keep one in, and any client must be able to restore. So if it is itself a repeat of a deletion or an import whose key was lost, it
replaces what could not be read, and might have been repaired. `a_repeat_of_an_import_whose_key_was_lost_does_not_replace_the_damaged_database` shows that, and is expected to fail.
A node's own retry of a request with no key is not refused either. For that to apply twice, the write, the damage and the restore must all fall within the request's 20 s.
A wall clock that is over ten minutes ahead of the replacing node's ends the notice early.
