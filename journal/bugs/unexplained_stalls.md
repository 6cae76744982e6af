# unexplained_stalls: three runs stalled for no known reason

**Status:** open. **Kind:** hang. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** [One run](../overload.md) had a ninth of its attempts time out for 23 s, and [another](../packs-side-by-side.md) had waits of 6.5 s with no fault. On starved cores a drain took 28 s.

**Cause.** Not known.

**Test.** None. Each was seen once, so there is no trigger to play. `drains_are_clean`, in the check of the promises, would notice the third.
