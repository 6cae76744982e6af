# repair_from_backup_cuts_history: the manual's repair of a layer destroyed sound history

**Status:** fixed. **Kind:** lost history. **Found by** an independent tester, on `f8073616`.

**How it showed.** An object that was put back from a `roost backup` had 246 KB of its 550, and an earlier state could no longer be exported.

**Cause.** In format 4 history lies behind a layer in one object. The backup stored only the layer, under the whole object's key.

**Fix.** Objects are copied whole, and what lies behind the layer is compared with a second read. Until a run has finished with no failure, each also completes the objects that an earlier release cut short.

**Test.** `objects_are_copied_whole_and_their_history_yields_only_to_a_sound_one`, `a_lost_layer_is_put_back_from_a_backup_with_its_history`, and the script of this name.

**Cost.** A backup grows by the history behind its layers, to which it has no key. Each new layer takes two to five more reads.
