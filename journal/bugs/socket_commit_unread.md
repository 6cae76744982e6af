# socket_commit_unread: writes that waited for a transaction kept its `COMMIT` from being read

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** Behind nine writes of 1 MB on one WebSocket, a `COMMIT` got `TRANSACTION_LOST` after 5 s.

**Cause.** The socket stopped reading at 8 MiB of unanswered requests.

**Fix.** While one of its streams holds a connection and waits for its client, a full socket is read on, for as long as its tenant has memory to spare.

**Test.** `tests/repro/socket_commit_unread.py`.

**Cost.** Such a socket may hold more of its tenant's memory.
