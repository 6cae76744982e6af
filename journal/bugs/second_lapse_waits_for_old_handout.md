# second_lapse_waits_for_old_handout: a run's second lapse waits for its first handout

**Status:** open. **Kind:** broken promise. **Found by** an independent tester, before format 5 was released.

**How it shows.** `/due?ttl=1h` hands out a dead run. Its new worker takes the lease, and dies too. The run does not come due for the rest of that hour.

**Cause.** A run's handout is matched by name and dropped only at a release, since it also counts the attempts.

**No fix has been tried.** A new grant should end the handout's time and keep its count. The fold that would do so knows no time from which to count the pause.

**Test.** `tests/repro/second_lapse_waits_for_old_handout.py` is expected to fail.
