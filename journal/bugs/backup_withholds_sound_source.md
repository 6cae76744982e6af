# backup_withholds_sound_source: a damaged fork stopped the backup of its sound source, and of all deletions

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester. It was a regression of the fix for [backup_drops_unreadable_rename](backup_drops_unreadable_rename.md), and in no release.

**How it showed.** A database was backed up, imported anew, and then forked. The fork lost a layer of its own. Every later run said `NOT COPIED` of both, and silently carried no deletion over.

**Cause.** A source was spared by its name, though its copy held nothing of the fork. It was then taken for an unreadable fork with an unknown source.

**Fix.** [Generations](../generations.md). Each generation has every sound database and every deletion. Deleted databases stay only in earlier generations. The script's `record` case now holds.

## Before generations

**Fix.** `backup/spared.rs` keeps the copy of a name that is in use only if that shares layers with the fork, and the name no longer has any of them. A spared source is not traced. A run prints how many deletions it has held back.

**Test.** The script of this name, and `the_copy_of_a_renamed_database_stays_until_its_new_name_can_be_read_or_is_deleted`.

**Cost.** One more read for each unreadable fork, and two for each replaced source of one.

**Limits.** An unreadable record still holds every deletion back, on purpose: it may be that of a rename, and waiting withholds no commit. Earlier releases deleted, so the script's `record` case is expected to fail.
