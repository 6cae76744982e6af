# last_drain_drops_requests: when all nodes stop, the writes that they had taken get no reply

**Status:** open. **Kind:** broken promise (D44, N8). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** All three nodes get SIGTERM. The last writes of 24 clients hang for 10 s, and their connections close. None had applied.

A second tester found that nothing is then served for 11 to 13 s, since no node can start again before it has exited. On `aa27ec44` that gap was 1 to 3 s: a node now goes on accepting after its seal, while it flushes the catalogue and the index, so every node collects such requests.

**Cause.** The router looks for an owner for 18.5 s, and a stopping node waits only 10 s for its requests.

**No fix has been tried.** A request that is not in doubt should get 503 before that time is up, and at once if no peer serves.

**Test.** `tests/repro/last_drain_drops_requests.py` is expected to fail.
