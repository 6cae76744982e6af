# cut_off_sealer_keeps_node_out: a healed node stays out while its sealer is cut off

**Status:** open. **Kind:** hang (P5, D45). **Found by** an independent tester.

**How it showed.** One of three nodes was cut off and sealed. It healed, and its sealer was cut off instead. It still refused writes after 59 s, where `76f49bab` takes 8. If a client used the third node, it took 17.2 s.

**Cause.** The fix of [sealed_side_seals_the_survivor](sealed_side_seals_the_survivor.md) keeps a node out until it reaches its sealer, for as long as that renews its record.

**A fix to try.** The veto is needed only until the sealer has had time to seal the rest of that side. None has been tried.

**Test.** None in the repository.
