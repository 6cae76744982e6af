# killed_backup_loses_rotation: a killed backup lost contents that had moved from one name in use to another

**Status:** open. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `current` was forked to `previous`, deleted and written anew. A run was killed while it copied `previous`, and the backup had those contents under neither name.

**Cause.** Both names were replaced at once. The small one landed first, and deleted the only copy.

**A fix to try.** A run could copy a fork before it replaces the fork's source. See [backup_misses_a_rename](backup_misses_a_rename.md).

**What that would leave.** A fork that shares no layer with its source, and names that were forked to each other.

**Test.** None in the repository.
