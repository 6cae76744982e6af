# backup_drops_unreadable_rename: a run that could not copy a renamed database deleted its only sound copy

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A database was backed up, and then renamed by a fork and a deletion. The fleet's bucket lost the shared layer. The next run said `NOT COPIED` of the new name, and deleted the old one from the backup.

**Cause.** Deletions and replacements were applied whatever the run had failed to copy.

**Fix.** [Generations](../generations.md). A run that cannot read a database prunes no generation, so the copy stays under its old name whether or not that is in use again, and whatever the fork shares. The scenario has all four cases.

## Before generations

**Fix.** `backup/spared.rs`. If an unreadable database is new to the backup, or has been replaced since, the run follows its loans back and keeps the copy of each source. If it has no loans, or no readable record, the run applies no deletion.

**Test.** `the_copy_of_a_renamed_database_stays_until_its_new_name_can_be_read_or_is_deleted`.

**Cost.** Those deletions wait until the damaged database is repaired or deleted. A source whose name is in use again, and whose copy shares a layer with the fork, gets a `NOT COPIED` line of its own meanwhile.

**Limits.** If the source's name is in use again, its copy is replaced unless it [provably holds a layer of the fork](backup_withholds_sound_source.md). It does not if the source is unknown, or if merges have left the two no layer in common. Keeping every such copy would let one damaged record stop the backup of sound databases.
