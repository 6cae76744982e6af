# seen_lapse_makes_steps_wait: once a lapse has been told, quick reads and provisional steps wait for every commit

**Status:** open. **Kind:** broken promise. **Found by** an independent tester, before format 5 was released.

**How it shows.** After `/due` has handed out a lapsed lease, provisional transactions on that database fall from about 210 a second to 9.

**Cause.** While any lapse has been seen, `Gated::new` holds each reply for the latest commit, also after the lapse's own is durable.

**No fix has been tried.** The timeline could keep the `txid` of the last commit that logged a lapse, and replies wait for that alone.

**Test.** `tests/repro/seen_lapse_makes_steps_wait.py` is expected to fail.
