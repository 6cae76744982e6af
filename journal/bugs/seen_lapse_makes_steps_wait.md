# seen_lapse_makes_steps_wait: once a lapse had been told, quick reads and provisional steps waited for every commit

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester, before format 5 was released.

**How it showed.** After `/due` had handed out a lapsed lease, provisional transactions on that database fell from about 210 a second to 9.

**Cause.** While any lapse had been seen, `Gated::new` held each reply for the latest commit, also after the lapse's own was durable.

**Fix.** The timeline keeps the `txid` of the last commit that changed a lease, and such a reply waits for that. It is not just the lapse's, since a new grant may take a lapse's place before that is logged.

**Test.** `tests/repro/seen_lapse_makes_steps_wait.py`, which fails on `21bbe988`.

**Cost.** None. While a lapse stands, a reply still waits for a commit that takes or releases another lease of its database.
