# transaction_waits_25_s_for_frozen_node: a transaction takes 25 s to leave a frozen node

**Status:** open. **Kind:** broken promise (P5). **Found by** an independent tester.

**How it shows.** The node that a client keeps to is frozen. In both clients `transaction()` takes over 25 s to begin, though the fleet has failed over in 5.

**Cause.** A `BEGIN` is sent with the patience of a later step, whose hasty repeat would race the first copy for the stream. A new client is spared, since it first asks for the time.

**What would mend it.** A `BEGIN` has no stream yet, so it can have the 5 s of any other call.

**Test.** `tests/repro/transaction_waits_25_s_for_frozen_node.py` is expected to fail.
