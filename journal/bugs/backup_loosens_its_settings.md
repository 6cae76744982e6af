# backup_loosens_its_settings: a backup took lost settings for ones that demand nothing

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** The store denied the original's `settings` during a run. The run exited 0, and a node with no keys then started on the backup and served anyone.

**Cause.** A missing object passed for a fleet of an earlier release, which never had one. A starting node, `verify` and `fleet replace-secret` made the same mistake.

**Fix.** One function tells the two apart for all of them. A prefix once had settings if a node has registered a key there, or a backup has left its jump in epochs. Then their absence is damage, after 10 s in which a running node can mend it. With no such sign, a run keeps the demands that the backup already has.

**Test.** `lost_settings_never_pass_for_ones_that_demand_nothing`, `a_backup_that_loses_its_settings_before_or_after_its_restore_refuses_earlier_tokens`.

**Cost.** A stopped fleet that has lost the object needs `roost fleet set` before it starts. While there is no such object, a start makes three more listings.
