# idle_at_the_gate: a stall of the bucket ended a transaction as idle while the node held its reply

**Status:** fixed. **Kind:** broken promise (D16). **Found by** a tester of SQL.

**How it showed.** A transaction began on top of a commit that a stall of 6.5 s held up, and another writer waited behind it. Its client got its reply, sent `COMMIT` at once, and was told `TRANSACTION_LOST`.

**Cause.** A stream's idle time began when its SQL had run, although its reply then waited at the output gate.

**Fix.** The node tells the engine for how long it withholds a reply (`Database::withhold`). The stream is not idle meanwhile, and its time begins when the reply leaves. The limit of five minutes still holds.

**Test.** `a_transaction_is_not_idle_while_its_reply_waits_for_the_bucket` in the simulator's `backlog.rs`, which failed before the fix.

**Cost.** One short lock for each request. A writer behind such a transaction waits longer, and after 10 s gets 429. It could not have been answered during the stall either.

**What failed.** Nothing else was tried.
