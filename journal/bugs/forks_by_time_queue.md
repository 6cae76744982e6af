# forks_by_time_queue: a burst of forks at a time gets 429

**Status:** open. **Kind:** needless refusal. **Found by** an independent tester.

**How it showed.** Of 120 such forks at once, 44 to 48 got 429. `76f49bab` served all in 1.1 s.

**Cause.** Since the fix of [time_is_inexact](time_is_inexact.md), a request with a time waits up to half a second for a new reading of the clock. It holds its turn meanwhile, so only a few share each reading.

**A fix to try.** Read the clock before the turn is taken, or accept a reading that began after the request arrived.

**Test.** None in the repository.
