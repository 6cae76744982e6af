# stall_evicts_busy_transaction: a stall of the bucket gets a busy transaction evicted as idle

**Status:** open. **Kind:** broken promise (D16). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** The bucket stalls for 8 s while another writer waits. The open transaction's step is held for 7.2 s, and gets `TRANSACTION_LOST`.

**Cause.** With no read lease, a call is held before it reaches the engine. The waiting writer does not know that the step has come, and evicts its stream as idle.

**No fix has been tried.** Mark the stream as in use when its step arrives, as `withhold` does for a reply at the gate.

**Test.** `tests/repro/stall_evicts_busy_transaction.py` is expected to fail.
