# clock_step_ends_keys_lost: after a repair by a node with a slow clock, a keyed write applied twice

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** A node whose wall clock was 30 minutes slow imported over a damaged record. Its clock was put right, and a repeat applied again, where it should have got `KEYS_LOST`.

**Cause.** The twenty minutes of a notice of lost keys were counted on nodes' wall clocks.

**Fix.** All of `repair/lost_keys.rs` goes by the store's clock.

**Test.** The script of this name.

**Cost.** None.
