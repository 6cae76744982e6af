# txid_wrong_in_a_deploy: a repeat bore a later txid than its commit's

**Status:** fixed, up to [a chance and a proof](../incarnations.md). **Kind:** wrong answer. **Found by** reading.

**How it showed.** An owner of format 3 or earlier answered a write, and a newer one its repeat. That bore the database's latest txid, so a restore to it gave a later state.

**Cause.** Those releases keep no txid with a reply, and the latest stood in for it.

**Fix.** Such a repeat has no `Roost-Txid`, just as its first reply had none.

**Test.** `tests/repro/txid_wrong_in_a_deploy.py`.

**Cost.** None.

**Limits.** No newer node can supply the txid that an older owner leaves out: by the time that it asks, others may have committed.

**After a backup is restored,** txids that the original had used came again, so a restore or a conditional deletion could take another state for the one that was meant. A database's first claim there now skips 2^36 for each restore in its past (`format/src/restored.rs`).
The skipped numbers get `HISTORY_EXPIRED`. The backup's own txid, which a read of the sleeper may have shown, still names that state, in a restore and in a conditional deletion. No layout changes.
`a_restored_fleet_gives_no_txid_that_the_original_gave` failed before. See also `in_a_restored_fleet_the_backups_txid_names_its_state_and_the_next_names_none`.
The cost is that such txids do not fit in 32 bits, and that a wait after the backup's txid ends once with no change.
Giving the lead in the backup itself was rejected: its txids would no longer show how recent it is, nor whether the original has gone back.

**Since then** a restored or adopted fleet has [an incarnation](../incarnations.md), which covers names that the backup lacks, twin restores and copies. The scenario below holds.

**What was left of the fixed skip.** Nothing was skipped for a name that is at txid 0 or missing in the backup, since 0 means a database that has never been written: `a_name_that_the_backup_lacks_gives_no_txid_that_the_original_gave` failed.
Nor is it before format 4, whose records cannot keep the backup's txid, or if a node of an earlier release claims first.
