# admin_repeat_refused_in_deploy: an admin's repeat was called a reuse of its key

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In a rolling deploy, a keyed write with a plain admin token committed on a new owner. The database moved to an owner of the earlier release, which answered the repeat with `IDEMPOTENCY_KEY_REUSED`.

**Cause.** The fix of [admin_key_shared_with_agent](admin_key_shared_with_agent.md) put a mark in the stored hash, which the earlier release does not know.

**Fix.** No stored hash is marked any more. The record keeps the scope where earlier releases ignore it. A first fix left the mark out only while the owner knew of an earlier node, which did not survive a rollback.

**Test.** `tests/repro/admin_repeat_refused_in_deploy.py`.

**Cost.** None.
