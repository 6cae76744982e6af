# killed_backup_pages_for_damage: a fleet that was restored after a killed run reported damage

**Status:** fixed. **Kind:** a false alarm. **Found by** an independent tester.

**How it showed.** A run was killed between the layer for a database's logged commits and its record. The restored fleet called that record an older copy, and kept the layer.

**Cause.** The layer bore the new record's epoch, and a layer of a later epoch than its record's is taken to prove that the record was put back.

**Fix.** It bears the original's epoch, as every copied layer does. That is below every epoch in the backup.

**Test.** `a_run_that_is_killed_after_a_spill_leaves_no_layer_of_a_later_epoch_than_its_record`.

**Cost.** None.
