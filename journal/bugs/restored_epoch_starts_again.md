# restored_epoch_starts_again: in a restored fleet, a newer database's `roost_epoch()` began again at 1

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** A database was created after the last backup, and had epochs 1 to 3. In the restored fleet that name got epoch 1, so a stale worker outranked the new one.

**Cause.** A backup raised the epochs only of the records that it copied.

**Fix.** It also writes an empty `jumps/new/<epoch>`, far above the original's own. Each node lists those once, and begins new names above the highest. A number in a key cannot be garbled.

**Test.** `a_name_that_the_backup_lacks_begins_above_its_epochs_in_each_earlier_fleet`, `a_fleet_is_restored_after_a_drill`, and the script of this name.

**Cost.** One listing as a node starts.

**Limits.** It takes a backup and nodes of this release. The lead was at first 16 million, which [a repair could pass](restored_epoch_is_lower.md).
