# backup_hangs_on_full_vault: a backup to a store that had filled up never ended

**Status:** fixed. **Kind:** hang. **Found by** an independent tester, on `f8073616`.

**How it showed.** Every write got 507 from part way through a run. The command printed nothing, so no alarm went off and the timer started no other.

**Cause.** A command gave up only if nothing at all was answered for 60 s, and a backup lists its target every 5 s.

**Fix.** Every command that uses a bucket also gives up when one request has met only errors for 60 s, or only silence for half an hour. It names the request.

**Test.** The script of this name.

**Cost.** None.
