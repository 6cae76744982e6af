# check_all_spreads_damage: `backup --check-all` destroyed the only sound copy of a part

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester, on `f8073616`.

**How it showed.** A layer had one part damaged in the backup and another in the original. The run copied every part, so both sides lost the second.

**Cause.** That of [backup_overwrites_sound_layer](backup_overwrites_sound_layer.md).

**Fix.** The same. Such a run now changes nothing and exits 7. Once the original has been repaired from the backup, the next run mends the backup.

**Test.** `a_layer_that_is_damaged_on_both_sides_loses_no_sound_part`, and the script of this name.

**Cost.** None.
