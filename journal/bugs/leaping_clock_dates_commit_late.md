# leaping_clock_dates_commit_late: a jump of a node's steady clock dates its last commits late, and no time is refused

**Status:** fixed. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-tickets-and-times.md).

**How it showed.** A node's steady clocks jumped 25 s ahead. It acknowledged a commit, and was killed or drained. A restore to 5 s after the acknowledgement answered 200 and dropped that commit. A fork did the same, also after an import.
Every wall clock and the store's were right. A node that lived on refused the time.

**Cause,** by reading. A stamp is held within the last reading plus the steady time since, so it follows the jump. A segment's reply is looked into only if its date is later than expected (`StoreClock::check_reply`), and a sealer doubts only silences.
So late stamps are noticed only by the node's next reading, which is up to a minute away.

**Fix.** The date on a segment's reply is held against the stamps both ways, before the segment counts. [The journal](../times.md#clocks-that-leap-ahead) has more.

**Test.** `a_commit_whose_node_has_leapt_ahead_and_dies_is_not_taken_for_a_later_one`. The script of this name, also with `drained`. Its control has no jump.
