# store_clock_sticks_in_stamps: after the store's clock had been fast, a restore by time undid too much

**Status:** fixed in format 5. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** The store's clock was ten minutes fast for one commit. With every clock right again, a restore to a second ago got 200 and also undid earlier commits.

**Cause.** Stamps follow the store's clock and only rise, so later commits were dated ahead too.

**Fix.** While the newest stamp is over a minute ahead, a time is refused with 400, and the message says to use a `txid`.

**Test.** `no_time_names_a_state_while_the_stamps_are_ahead`. The script of this name wants the right rows, or a refusal that changes nothing.

**Cost.** No time names a state of that database until the clock has caught up.

**Once the clock has caught up,** a time within those minutes named too early a state. Now a node that sees the store's clock jump, or that must stamp a commit over 4 s ahead of it, [records those times](time_is_inexact.md), and they are refused for good.
`no_time_names_a_wrong_state_once_the_clock_has_caught_up_with_the_stamps` failed before.

**Why they are not answered.** Letting stamps fall would mend this case and break its mirror, in which the store's clock is slow for a while: nothing says which of two readings was wrong, and an early stamp also expires history early.

**What the refusal broke.** A node that had just joined judged stamps by its own clock. If that was slow, a good time got 400. Seed 248 of the simulator showed it. Such a request now waits for the first reading of the store's clock.

**A store that was steadily wrong,** or whose jumps no running node saw, left no doubt. Take two histories. In one, the store's clock is ten minutes fast for a commit at noon. In the other it is right, the commit is made at ten past, and the node's clock is slow.
Five past must name the state after the commit in the first, and the state before it in the second, and a lone node sees the same in both. So the only right answer is a refusal.
In format 5 such a commit [keeps both times](../times.md#a-wrong-store), unless a peer's clock or the node's other one agrees with the store's, and the times between them are refused. The simulator's seeds of `--clocks` show it.

**Its cost.** A fleet in which no node's clock is within 2 s of the store's has times refused that are nearer to a commit than that error. Its nodes say so in their logs.

**What cannot be fixed.** If the store's clock and a node's are wrong by the same amount, everything that they can read or write is as if both were right and the commit was made at that time. A record of format 4 has no room for the second time, and earlier releases must still read it.
