# socket_writes_refuse_commit: a socket's waiting writes get its COMMIT refused

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** With `--memory-mb 512`, a `COMMIT` behind 12 other streams' writes of 1 MB got `OVERLOADED`, which on a socket rolls the transaction back. f8073616 loses that transaction too.

**Cause.** That of [crowd_refuses_commit](crowd_refuses_commit.md).

**Fix.** The same overdraft. A socket that holds a transaction may also overdraw for its own messages, where it would have been closed.

**Test.** `tests/repro/socket_writes_refuse_commit.py`.
