# stores_beside_load: the tests on other stores ran beside steps that load the machine

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** By reading `scripts/test`. It was not seen to fail.

**Cause.** From 16 cores they ran beside all later steps. A store whose writes take over 4 s counts as down, and one unknown outcome fails a race.

**Fix.** They end before `smoke` and the steps after it begin. They still run beside the clients' tests and their build.

**Test.** None.

**Cost.** `scripts/test` may wait for them.
