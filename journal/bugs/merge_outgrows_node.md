# merge_outgrows_node: every checkpoint of a large database rewrote most of it in memory

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** One write of 300 KB to a database of 1.6 GB took a node far past `--memory-mb 1024`.

**Cause.** The merge policy kept a database to four layers at any price. Once three had reached their 256 MB, the fourth took all further growth, and was merged at every checkpoint.
The ledger let such a merge run alone, at a fraction of its size.

**Fix.** `Merge::plan` has a budget, of at most 64 MB of older pages, and the count of four applies only to the layers that the budget reaches. The merge is charged in full once it is known, and
shrinks until the ledger has room for it. Layers beneath the budget's reach would then have kept their garbage for good, so one that is mostly garbage can now be absorbed from any depth.

**Test.** `the_largest_database_has_few_layers_and_no_merge_passes_its_budget` and `garbage_is_collected_from_any_depth_as_far_as_the_budget_goes` in `protocol/src/merge.rs`. They test a function that is new,
so it is the script that shows the difference: its node now peaks at 64 MiB.

**Cost.** A database of 4 GiB has up to 128 layers and not four, and a wake reads the index of each. A node that is short of memory leaves more layers, until it has room.

**Attacked.** With the budgets cut to a few hundred kilobytes, 16 simulated databases each had 55 rounds of overwrites, deletions, `VACUUM`, sleeps and crashes, and were checked against a digest at
every wake. Of their merges 143 took garbage from depth, and no page was lost or came back. Nor did any of 200 ordinary seeds fail with such budgets, though only 11 of their merges did that.
Snapshots, slices and spills were otherwise only read. No test in CI has a node absorb a layer from depth.
