# socket_pong_unread: a full socket did not read the pong that a BEGIN waited for

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** A stream began with a lone `BEGIN IMMEDIATE`, and other streams sent 9 MB of writes before its ping. The socket stood still for 6 s, and the transaction was lost as idle.

**Cause.** A full socket was [read on](socket_commit_unread.md) only for a stream with no call running, and a call runs until its pong is read.

**Fix.** It is also read on while a pong is awaited, for as long as its tenant has memory to spare.

**Test.** `tests/repro/socket_pong_unread.py --answered`. A socket's first pong is waited for so briefly that the plain form holds without the fix.

**Cost.** Such a socket may hold more of its tenant's memory.
