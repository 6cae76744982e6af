# killed_backup_loses_rotation: a killed backup lacked contents that had moved between two names in use

**Status:** fixed in part. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `previous` was deleted, `current` was forked to it, and `current` was deleted and written again. A run was killed while it uploaded `previous`. The backup had those contents under neither name.

**Cause.** Both replacements were [held back](backup_misses_a_rename.md), and then applied side by side. The small one landed first, and deleted the only copy.

**Fix.** `Passes::apply` in `backup/passes.rs` copies a fork before any database whose layers it has on loan.

**Test.** The script of this name.

**Cost.** A chain of such replacements is copied one link at a time.

**What is left.** A fork with nothing on loan does not say where its contents came from: it fitted in its record, was copied, or has returned its loans. The script's `small` case is expected to fail.
Names that were forked to each other have no safe order. In both cases the next run has the contents again.
