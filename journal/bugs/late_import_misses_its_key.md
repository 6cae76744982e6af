# late_import_misses_its_key: a slow copy of an import that arrived just in time applied again

**Status:** fixed. **Kind:** lost data. **Found by** [an attack on revocation and refusals](../attack-on-the-sandbox-and-revocation.md).

**How it showed.** In the simulator, a copy of an import arrived eight minutes after the first had applied, and uploaded for six more. Its tenant was over its share for a while, so the owner refused
[the questions about its key](import_outlasts_key.md). By the first answer the record had expired, and the copy erased later writes.

**Cause.** The owner was given eight minutes for each answer. That is right between two answers, but a [dated](copy_outlives_key.md) copy may arrive with only two minutes of its key left. And a question that failed was not asked again for a minute.

**Fix.** The first answer must come within 110 s, and a question that fails is asked again after a second. A database that is damaged does not age, so it has its eight minutes as before.

**Test.** `nor_does_one_that_arrives_late_and_whose_first_question_is_refused`, in the simulator's `salvage.rs`, which fails without the fix. `a_slow_restore_is_told_the_stamp_when_the_marker_is_lost_too` guards the restoring of a backup.

**Cost.** An import with a key ends with 504, and must be sent again, if its owner answers nothing from its 60th second to its 110th.

**What failed.** Nothing.
