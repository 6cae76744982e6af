# verify_confirms_a_false_loss: `verify` said "its checksum is wrong" of a sound segment that a sealer had read through a bad cache

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the node's fixes.

**How it showed.** A sealer with no peer read a segment through a bad cache, and stopped. From another machine `verify` and `export --bucket` then called that segment damaged, and advised a restore.

**Cause.** For a sealed log they repeat the losses in its record, and called each a wrong checksum without having read it.

**Fix.** They say what they know: that the sealer could not read it, that it may be sound, and that a running node then takes it back. They still refuse those databases until one has.

**Test.** `a_command_does_not_confirm_a_loss_that_only_a_sealer_saw`, in the simulator's `garbling.rs`.

**Cost.** A segment that really is damaged gets the same words. If a node has run for a few minutes and it is still named, it is.

**What failed.** At first `verify` still ended by advising a restore of everything. It still exits 7, since those databases cannot be read yet. Reading such a segment into an export was not tried.
