# sound_record_called_a_backups: a sound database answers `DAMAGED` in a restored fleet

**Status:** open. **Kind:** false alarm. **Found by** an independent tester.

**How it showed.** Under `76f49bab`, a record was copied from a backup, and its database was used again. A fleet that was restored from a later backup called it a backup's copy, if that fleet was first copied object by object, or if its first node started in the second in which the backup wrote the record.

With no record touched, it also showed in a copy of a fleet that was restored twice, if `f8073616` made the second backup.

**Cause.** The fix of [backup_record_silently_wins](backup_record_silently_wins.md) knows a backup's record by its epoch's lead and its date. Such a database keeps the lead for ever, and a copy resets the dates.

**A fix to try.** A strict comparison of the dates would close only the second form.

**Test.** None in the repository.
