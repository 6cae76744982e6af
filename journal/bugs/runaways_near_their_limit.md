# runaways_near_their_limit: the hostile audit's slowest runaways take 16 to 17.3 s of the 18 allowed

**Status:** open. **Kind:** weak test.

**How it showed.** In every run, on any number of cores. None has yet passed 18 s.

**Cause.** A statement's 10 s count only its own turns. Three of the seven runaways are on one node, which runs two slices of slow SQL at once. Two of those three do not stop by themselves, and are abandoned after 11 s. So they need (10 + 11 + 11) / 2 = 16 s, and the rest is the time between slices. In one run they took 15.3, 16.4 and 16.4 s, and those on other nodes at most 11.0. A fourth on that node would make them all get 504.

**Fix.** None. Counting the wait for a thread as running time would give 11 s, but would stop statements that now finish, and let one tenant's load fail another's statement.

**Test.** `runaways_are_answered_in_time`, which is unchanged.

**Cost.** None.
