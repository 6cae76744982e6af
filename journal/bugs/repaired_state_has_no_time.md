# repaired_state_has_no_time: no time named the state that an import over damage left

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** `restore --at` a time between the import and the next write got `HISTORY_EXPIRED`.

**Cause.** That of [import_over_damage_drops_history](import_over_damage_drops_history.md): the record got no stamp.

**Fix.** The same.

**Test.** `an_import_over_damage_keeps_the_sound_states_and_has_a_time`, and the script of this name.

**Cost.** None.
