# sound_record_called_a_backups: a sound database answers `DAMAGED` in a restored fleet

**Status:** fixed for backups that this release makes. **Kind:** false alarm. **Found by** an independent tester.

**How it showed.** Under `76f49bab`, a record was copied from a backup, and its database was used again. A fleet that was restored from a later backup called it a backup's copy, if that fleet was first copied object by object, or if its first node started in the second in which the backup wrote the record.

With no record touched, it also showed in a copy of a fleet that was restored twice, if `f8073616` made the second backup.

**Cause.** The fix of [backup_record_silently_wins](backup_record_silently_wins.md) knows a backup's record by its epoch's lead and its date. Such a database keeps the lead for ever, and a copy resets the dates.

**Fix.** A backup's record says which fleet it is for: its `serial`, which means nothing without an owner, holds that fleet's first epoch. Such a record is believed there, whatever its lead and its date.
For an earlier release's record, a date in the same second as a node's no longer counts as later.

**Test.** `a_database_that_has_kept_a_backups_lead_is_served_from_a_copy_of_the_next_backup`.

**Cost.** About six bytes in each of a backup's records.

**What is left.** A record with such a lead that an earlier release's backup wrote is still refused, if a copy of the restored fleet dates it a second or more after a node's object.
Its bytes and its date are then just those of a record that was copied from a backup by `76f49bab`, and to believe that one drops commits. So no rule can serve the first and refuse the second.
`an_earlier_releases_copy_with_such_a_lead_is_served_too` is expected to fail.
