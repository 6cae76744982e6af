# history_lags_after_upgrade: just after `roost upgrade`, a history named an old `txid` as the newest

**Status:** fixed. **Kind:** wrong answer. **Found by** reading.

**How it showed.** For up to 20 s after the upgrade, the history of an awake database ended at its last checkpoint.

**Cause.** A timeline knows its newest commit by the stamps that it keeps, and an epoch that began before the upgrade keeps none.

**Fix.** The owner of such an epoch names the engine's latest transaction as both the oldest and the newest, since no other can be restored.

**Test.** `the_history_of_an_epoch_from_before_the_upgrade_names_its_latest_commit`.

**Cost.** None.
