# checkpoint_with_holes: a run that went on through a prune or a deletion saved checkpoints that lacked channels

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The run was acknowledged, and the channels that it had not written were gone from the thread.

**Cause.** A save sent only what had changed, and assumed that the rest was there.

**Fix.** The save's batch fails if a channel that it did not send has no row, and is then sent again with all of them. A run is also refused if its parent has gone ([two_workers](two_workers.md)). A prune fails with `Conflict` if a branch from an older checkpoint was saved after it looked, since that may need ancestors which it would drop.

**Test.** `test_a_save_is_whole_though_a_channel_that_it_did_not_change_has_gone`. It fails without the fix. The prune's check has no test.

**Cost.** One more statement in a save, and no more requests.

**Attacked.** The prune's check for a new branch had no test. `test_a_prune_is_refused_if_a_branch_has_begun_from_what_it_would_drop` fails without it.
