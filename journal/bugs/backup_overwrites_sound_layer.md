# backup_overwrites_sound_layer: a backup replaced its sound copy of a layer with the original's damaged one

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester, on `f8073616`.

**How it showed.** After a `roost restore` that kept a layer, one bit of that layer was damaged in the original. The next backup exited 7, and had the same bad bit.

**Cause.** A restore changes a layer's reference but not its object, and the backup compared whole references, so it copied the layer again. It then wrote over what it had before anything had checked the new bytes.

**Fix.** Layers are compared as objects. An object in the backup is replaced only if it fails a check that the original then passes. The layer and the history behind it are judged apart.

**Test.** `a_restore_does_not_bring_the_originals_damage_into_the_backup`, and the script of this name.

**Cost.** None.
