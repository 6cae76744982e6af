# backup_record_silently_wins: the advice for a lost record dropped acknowledged commits

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A record was lost, and copied back from a backup, as the error and `verify` said. Its living owner dropped every commit since the backup, even later ones, and logged nothing.

**Cause.** One sentence of advice served every kind of object. A backup's record has no owner and an epoch that leads, so it passed for a successor's, both with the owner and with whoever held it against a log.

**Fix.** The advice depends on the kind of object, and comes from one function, `remedy`. An owner writes over a record that counts no wake and has no commit that it lacks. Every other reader takes a backup's record for a lost one, so an import or a deletion first asks every term. It is known by its lead over the fleet's first epoch, and by a date later than some node's. The lead alone was rejected: a restored fleet that lacks its `jumps/new/` object would have lost every database.

**Test.** `a_backups_record_in_the_original_drops_no_commit_unnoticed`, `only_a_layer_is_simply_taken_from_a_backup`.

**Cost.** Copying a sleeper's record from a backup no longer repairs it; an export and an import do.

**Limits.** Only a living owner notices a record from a backup by `f8073616` or earlier, whose lead is too small to tell, or one that had no write between a repair and the backup. Nodes of earlier releases notice none. Those are cases of [older_record_is_served](older_record_is_served.md).
