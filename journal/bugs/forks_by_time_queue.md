# forks_by_time_queue: a burst of forks at a time gets 429

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester.

**How it showed.** Of 120 such forks at once, 44 to 48 got 429. `76f49bab` served all in 1.1 s.

**Cause.** Since the fix of [time_is_inexact](time_is_inexact.md), a request with a time waits up to half a second for a new reading of the clock. It holds its turn meanwhile, so only a few share each reading.

**Fix.** A fork, a restore or an export waits for the reading before it takes its turn, so all that arrive together share one. It waits again only if its time came after the latest reading began.

**Test.** The script of this name.

**Cost.** A request with a time that is going to be refused, or is a repeat, now waits for the reading too.
