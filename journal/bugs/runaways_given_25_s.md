# runaways_given_25_s: the hostile audit let SQL run for 25 s after its client had gone

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** `4a7e162` raised `STOPS_WITHIN_S` from 12 after the scene `hang_ups` failed.

**Cause.** A forwarded request then ran on without its client. Now only one with a key does, and these have none.

**Fix.** It is 12 again.

**Test.** `hostile.py`, and `hang_ups` from its long form.

**Cost.** None.
