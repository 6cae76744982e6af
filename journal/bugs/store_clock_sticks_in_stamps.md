# store_clock_sticks_in_stamps: after the store's clock had been fast, a restore by time undid too much

**Status:** partly fixed. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** The store's clock was ten minutes fast for one commit. With every clock right again, a restore to a second ago got 200 and also undid earlier commits.

**Cause.** Stamps follow the store's clock and only rise, so later commits were dated ahead too.

**Fix.** While the newest stamp is over a minute ahead, a time is refused with 400, and the message says to use a `txid`.

**Test.** `no_time_names_a_state_while_the_stamps_are_ahead`. The script of this name wants the right rows, and is expected to fail.

**Cost.** No time names a state of that database until the clock has caught up.

**Once the clock has caught up,** a time within those minutes named too early a state. Now a node that sees the store's clock jump, or that must stamp a commit over 4 s ahead of it, [records those times](time_is_inexact.md), and they are refused for good.
`no_time_names_a_wrong_state_once_the_clock_has_caught_up_with_the_stamps` failed before.

**Why they are not answered.** Letting stamps fall would mend this case and break its mirror, in which the store's clock is slow for a while: nothing says which of two readings was wrong, and an early stamp also expires history early.

**What the refusal broke.** A node that had just joined judged stamps by its own clock. If that was slow, a good time got 400. Seed 248 of the simulator showed it. Such a request now waits for the first reading of the store's clock.

**What is left** is a stretch in which the store's clock was steadily wrong, or whose jumps no running node saw. A time there is a time by that clock. Take two histories. In one, the store's clock is ten minutes fast for a commit at noon. In the other it is right, the commit is made at ten past, and the node's clock is slow.
Both stamp the commit ten past, and if nothing else is written until then, they leave the same history. Five past must name the state after the commit in the first, and the state before it in the second.
So a reader can neither answer nor know that it should refuse. A stamp that also held the node's own time would let it refuse in both, but that is a new layout, and would refuse the times of every node whose clock is wrong.
