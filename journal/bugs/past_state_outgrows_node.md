# past_state_outgrows_node: reading an earlier state took a node far past its memory

**Status:** fixed in part. **Kind:** broken promise (D68). **Found by** an independent tester.

**How it showed.** A node of 16 GB took 15 commits of 20 MB. One export of an earlier state then took a node of 512 MiB to 880.

**Cause.** A replay read eight runs at once, each whole. A run is all that one checkpoint saved, so the writer's memory sets its size.

**Fix.** A replay that is short of memory reads one run at a time, and keeps its pages on the disk (restore_never_fits). The same export then peaked at 473 MiB; with two runs at a time, at 588.

**What is left.** A run is still read and decoded whole, so one that is large enough still takes a small node past its limit.

**Test.** `a_small_node_reads_no_more_of_a_large_run_than_an_earlier_state_needs`, in the simulator's `history.rs`, is expected to fail. It shows how much is read, and not the memory itself.
