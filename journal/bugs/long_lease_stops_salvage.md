# long_lease_stops_salvage: with a long `--lease`, a database whose term's record was lost could never be replaced

**Status:** fixed. **Kind:** hang. **Found by** a tester of the core.

**How it showed.** With `--lease 20s` or more, every deletion or restore of such a database ended with 504.

**Cause.** After [the fence](owner_taken_for_gone.md) the request waited for a whole `--lease`, which is more than it has, and each attempt began again.

**Fix.** It waits as long as a sealer does who cannot read the newest segment. What must run out is the owner's read lease, whose length no flag changes.
So a node with a lease of 1 s no longer waits too little, either.

**Test.** `a_database_whose_terms_record_is_lost_can_be_deleted_however_long_a_lease_is` in the simulator's `salvage.rs`, which failed before.

**Cost.** None. With the default lease such a request ends 8 s sooner.

**What failed.** Nothing.
