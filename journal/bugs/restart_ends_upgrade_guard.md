# restart_ends_upgrade_guard: a restart ended the first upgraded node's wait for its peers

**Status:** fixed. **Kind:** loss (history). **Found by** an independent tester.

**How it showed.** In a stopped fleet of f8073616, the first upgraded node had `--retain 0` and was restarted before the second started. Earlier states got 410. They did too if `fleet set --tokens` had been run beforehand.

**Cause.** The wait of 15 minutes was kept in memory, and only by a node that found no settings.

**Fix.** Whoever first stores the settings of such a fleet marks them, by version 2 of the object. Every node that starts under the mark waits, and the first whose wait ends removes it. Listing `peers/` or reading a second object would have added a request to every start. A new field in all settings would have kept out 05a408a2's nodes.

**Test.** `first_upgraded_node_is_lax.py restart` and `set`. No test waits for the mark's removal.

**Cost.** A fleet in which no node ever runs for 15 minutes expires no history until `fleet set --retain`. 05a408a2 cannot read marked settings, or a backup's copy of them, but a fleet that it has run is never marked.
