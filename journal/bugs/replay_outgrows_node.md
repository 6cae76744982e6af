# replay_outgrows_node: a successor held seven times the commits that it replayed

**Status:** fixed, but see [replay_exceeds_small_node](replay_exceeds_small_node.md). **Kind:** other. **Found by** an independent tester.

**How it showed.** A node of 256 MiB inherited one commit of 50 MB, and held 362 MiB.

**Cause.** Commits were read before anything was charged, and each copy was kept while the next was made: encrypted, decrypted, unpacked, as pages, as history, and as the object for all that. The allocator kept what was freed for seconds more.

**Fix.** Commits are charged before they are read, from the sizes in packs' indexes and in pointers. Each is freed once it is decrypted, and is unpacked without a second copy. A large history is encoded straight into its object, which is written before the layer is built.
While any work runs out of the margin, the allocator keeps no freed memory. See [the rules](../rules-on-memory.md).

**Test.** `tests/repro/replay_outgrows_node.py`, at 217 MiB.

**Cost.** A spill of over 8 MB of history writes two objects, one after the other. Replays that are too large for the ledger go one at a time.
