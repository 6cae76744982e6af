# damage_hides_earlier_states: while the latest state was damaged, nodes gave no earlier one

**Status:** fixed for an export and a fork; open for a restore and for the history's extent. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** A database had lost a layer, a pack or its owner's record. Nodes answered `DAMAGED` for earlier states that needed none of those. Only `export --bucket` read them.

**Cause.** Every read of the history began by asking the owner for a snapshot, and the database could not wake.

**Fix.** If that answer is `DAMAGED` and a state was named, the node reads the stored record itself, and replays its logs up to the first commit that is lost. It goes on only if the record decides that state: the `txid` is not past the record's, or the record has a commit that was made after the time. A later time could name a commit that is lost, and gets `DAMAGED` as before.
Such a fork copies all its pages, since no owner can lend a layer. The command and both clients ask for the history before such an export, to tell an older node, and now go on if that is `DAMAGED`.

**Test.** `sound_earlier_states_are_exported_and_forked_while_the_latest_is_damaged` and `so_is_a_state_that_is_only_in_the_log_before_the_damage`.

**Cost.** A read of the record, and perhaps of its logs, only after damage.

**What is left.** `GET /db/NAME/history` answers `DAMAGED`, since the newest transaction is unknown. So does a restore: export the state, and import that.

**The test of what is left.** `a_sound_earlier_state_is_restored_while_the_latest_is_damaged` and `the_history_names_a_sound_state_while_the_latest_is_damaged`, in the simulator, are expected to fail.
