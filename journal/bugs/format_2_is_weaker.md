# format_2_is_weaker: a fleet of format 2 is slower to fail over on a narrow link

**Status:** fixed. **Kind:** broken promise (P5, N38). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In the simulator, a failover that later formats end within 20 s takes 27. Such a fleet also cannot replace a database whose term's record is lost.

**Cause.** Its records cannot borrow commits, so a claim must write again what it has read. `roost upgrade` ends both.

**Test.** `it_is_back_as_soon_in_a_fleet_of_format_2`, in the simulator's `large.rs`, is expected to fail.

**The end.** Nodes no longer serve format 2: see [one old release](../one-old-release.md). The expected failure went with its subject.
