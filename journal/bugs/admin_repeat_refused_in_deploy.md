# admin_repeat_refused_in_deploy: an admin's repeat was called a reuse of its key

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In a rolling deploy, a keyed write with a plain admin token committed on a new owner. The database moved to an owner of the earlier release, which answered the repeat with `IDEMPOTENCY_KEY_REUSED`.

**Cause.** The fix of [admin_key_shared_with_agent](admin_key_shared_with_agent.md) put a mark in the stored hash, which the earlier release does not know.

**Fix.** An owner stores no mark while it knows of a node of an earlier build. It still looks for both hashes.

**Test.** `tests/repro/admin_repeat_refused_in_deploy.py`.

**Cost.** Until the deploy has ended and the database has next moved or slept, such an admin and a database's token can share a reply, as in the earlier release.

**Limits.** A write made while the owner knew of no earlier node is marked. If the fleet is then rolled back, its repeat is refused. A token with a subject has neither problem.
