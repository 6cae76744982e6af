# clock_step_ends_keys_lost: after a repair by a node with a slow clock, a keyed write applies twice

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** A node whose wall clock was 30 minutes slow imported over a damaged record. Its clock was put right, and a repeat applied again.

**Cause.** The twenty minutes of a notice of lost keys are counted on nodes' wall clocks.

**Fix.** Not made yet: `repair/lost_keys.rs` should go by the store's clock.

**Test.** The script of this name, which is expected to fail.

**Cost.** None is expected.
