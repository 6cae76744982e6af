# long_wait_is_cut: a wait of five minutes lost its connection after four

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** The node closed the connection with no reply.

**Cause.** Only transfers kept a connection from counting as idle.

**Fix.** Every request does, while its route runs.

**Test.** `tests/repro/long_wait_is_cut.py`.

**Cost.** None.
