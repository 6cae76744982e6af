# survivor_outgrows_memory: a node keeps what it has read of dead peers' logs

**Status:** open. **Kind:** broken promise (D68). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** After 118 restarts of its peers a node of 256 MiB peaked at 300. Idle, with nothing in its ledger, it held 270.

**Cause.** By reading, `RecoveryLogs::indexes` is bounded by counts and charged to nobody, and the cache of blocks never drops a pack's.

**No fix has been tried.** Bound both in bytes, and drop a term's once it is swept.

**Test.** `tests/repro/survivor_outgrows_memory.py` is expected to fail. It runs only when it is named.
