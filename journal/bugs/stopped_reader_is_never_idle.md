# stopped_reader_is_never_idle: `delete --idle` passed over a database whose reader had stopped

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** A database that was awake only for reads when its node stopped stayed `awake` in listings, and was never deleted as idle.

**Cause.** Its record went on naming the dead term, since a sweep releases only databases with commits in the log.

**Fix.** A listing of idle databases releases each record that is older than its horizon and names a sealed term, and then judges it as usual.

**Test.** `tests/repro/stopped_reader_is_never_idle.py`.

**Cost.** That listing reads the head of each old record that has an owner, and swaps each abandoned one once.

**Limits.** `list --long` says `awake` until then. Its idle time may count from that release, so a later run may be the one that deletes it.
