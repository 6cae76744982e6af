# history_begins_late: after an upgrade, a state within the retention was refused

**Status:** open. **Kind:** refusal. **Found by** `tests/promises/past.py --seed 205 --older`, from `d96828e8` to `87760e33`.

**How it showed.** `nothing_expires_early` failed in one case of 1,184. With a retention of 100 s, `export --bucket` of a 50 MB database that never slept got `HISTORY_EXPIRED` for a time 89 s back.
The oldest state that was kept came 4.7 s after that time. The record of the run was not kept.

**Cause.** Not known. The check allows 60 s from the upgrade until a history begins. By reading, an awake database changes its format only when its epoch ends, and maintenance ends none while the node is throttled
or clients wait for the bucket. So among faults it may take longer. But an early expiry has not been ruled out.

**A second run** of that seed, at `9fb263a3` and meant to get a record, broke none of 1,176 cases, so it settles nothing. Nor did one with no upgrade break any of 255. Both were cut short in their last deletions.
