# backup_called_unexecuted: `roost backup` exited 5, "not executed", after it had changed the backup

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** The original's store failed part way through a run.

**Cause.** The failure's own exit code was passed on.

**Fix.** If any write may have landed, it exits 1 and says that it stopped part way.

**Test.** The script of this name.

**Cost.** None.
