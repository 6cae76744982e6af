# lease_rerun_loses_temp: a pipeline that is run again for a lease loses its stream's TEMP objects

**Status:** open. **Kind:** needless refusal. **Found by** an independent tester of the fixes, before they were released.

**How it shows.** A pipeline on a stream with a TEMP table asks about a lease and writes, and the lease is granted meanwhile. Every statement gets `STREAM_EXPIRED`.

**Cause.** A commit that is refused drops its connection, as after any 429. It came with [the check at the commit](write_commits_behind_a_grant_it_missed.md), which stays, since a wrong answer is worse.

**No fix has been tried.**

**Test.** `tests/repro/lease_rerun_loses_temp.py` is expected to fail. It is a race, and runs only when it is named.
