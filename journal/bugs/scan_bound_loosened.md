# scan_bound_loosened: a bound on a scan's round trips was raised when a change moved its timing

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** `d3e6090` raised it from 40 to 50.

**Cause.** The figure differs between seeds, and the scenario played three.

**Fix.** It plays eleven. Each may take 50, and their median 40.

**Test.** `a_scan_of_more_than_the_caches_hold_waits_for_few_of_its_chunks`. With a disk cache the eleven took 29 to 32.

**Cost.** None.
