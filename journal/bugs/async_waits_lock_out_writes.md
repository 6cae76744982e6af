# async_waits_lock_out_writes: idle waits take all of a Python client's connections

**Status:** open. **Kind:** hang (N61). **Found by** an independent tester.

**How it shows.** With 1,024 descriptors and 1,200 calls of `wait_for_change`, a write through the same client takes 58 s.

**Cause.** A wait keeps its connection for 20 s at a time, and all calls share one queue. By reading, the iterators and the blocking client do the same.

**What would mend it.** A lower limit for waits alone, which leaves connections for other calls.

**Test.** `tests/repro/async_waits_lock_out_writes.py` is expected to fail.
