# killed_backup_loses_rotation: a killed backup lacked contents that had moved between two names in use

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `previous` was deleted, `current` was forked to it, and `current` was deleted and written again. A run was killed while it uploaded `previous`. The backup had those contents under neither name.

**Cause.** Both replacements were [held back](backup_misses_a_rename.md), and then applied side by side. The small one landed first, and deleted the only copy.

**Fix.** [Generations](../generations.md). A run changes nothing that a restore sees until its manifest is written, so no order of copies matters. `contents_that_change_places_are_both_in_the_backup_at_every_moment` now holds.

## Before generations

**Fix.** `Passes::apply` in `backup/passes.rs` copies a fork before any database whose layers it has on loan.
A fork with nothing on loan does not name its source, but it was made before that source was replaced. So replacements are also applied in the order of their times, in up to 16 steps.

**Test.** The script of this name, and `small_contents_that_rotate_among_names_are_in_the_backup_at_every_moment`.

**Cost.** A chain of such replacements is copied one link at a time. Up to 16 names that were replaced and are in use are copied one after another, and more than that in 16 groups.

**What is left.** In each of these cases the next run has the contents again.

- Names that have changed places have no safe order. A store swaps one record at a time, and after the first swap one of the two contents is under neither name. `contents_that_change_places_are_both_in_the_backup_at_every_moment` is expected to fail.
- A fork with nothing on loan can still be copied with or after its source: if both fall in one group, if it has been written and its first state has expired, or if its contents passed through a third name. One step for each replacement would make a run take hours in a fleet that replaces many.
