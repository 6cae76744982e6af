# marks_missed: two workloads miss their marks of 4 s

**Status:** those two meet their marks [in shortened runs](../wills.md#measured) on 16 cores each. `zone-loss` misses its aim of 5 s. **Kind:** a missed mark of speed. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** `freeze` waits 4.55 s, and `power-cut` 4.09.

**Cause.** [Detection takes 2.1 s](../takeover-in-format-4.md).

**Test.** Those two workloads, by hand. A margin of 0.09 s on real nodes would pass or fail by chance, so neither can be an expected failure.
