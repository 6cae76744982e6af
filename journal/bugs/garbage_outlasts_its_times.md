# garbage_outlasts_its_times: a very late write stays for over six minutes

**Status:** open. **Kind:** broken promise (D60). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** First by reading. In the simulator, of 60 layers that land ten minutes late, some are there six minutes on.

**Cause.** Only the scrubber finds them, and it looks at three databases a minute. Each dead term also has only one sweeper.

**Test.** `a_layer_that_lands_after_all_searches_goes_in_six_minutes_among_many_databases`, in the simulator's `garbage.rs`, is expected to fail.
So is `many_last_sweeps_finish_soon_on_a_short_budget`, in `sweeps.rs`: its 50 short terms leave [25,600 placeholders](../placeholders.md), and it may delete two a second.
