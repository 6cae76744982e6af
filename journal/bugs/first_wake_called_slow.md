# first_wake_called_slow: the lab called a failover slow when nobody had asked for the database

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** About one run of random faults in fifteen failed, on a first wake that fell into a stall of the whole bucket just as an earlier fault's 20 s ended. A true failure would have been taken for one more of those.

**Cause.** The check took a database that had acknowledged no write since the fault for one that was still down.

**Fix.** The attempt is excused if all five conditions of [the ruling](../overlapping-faults.md#a-ruling-on-the-check) hold. A term counts as sealed once half of the fleet has been seen to drop it.

**Test.** `check/tests/stalls.rs` has the history that is excused, and a doctored one for each condition. No run of random faults has been made with the new check.

**Cost.** None.

**Attacked.** Read against the ruling. The third condition passed over an earlier attempt of the same request, so one that had been refused could be excused. Now it is not, and a doctored history shows it.
