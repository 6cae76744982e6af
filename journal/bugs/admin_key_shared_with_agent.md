# admin_key_shared_with_agent: an agent was given an admin's reply

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** An admin token and a token for one database, neither with a subject or a tenant, sent the same keyed `DELETE ... RETURNING`. Both were told that they had taken the one job.

**Cause.** Such tokens are told apart by the tenant that pays, which for both is the database.

**Fix.** The owner adds a mark to the hash of such an admin's keyed requests (`Caller::scope_mark`), if they are SQL. The second request gets `IDEMPOTENCY_KEY_REUSED`.

**Test.** `tests/repro/admin_key_shared_with_agent.py`.

**Cost.** After a rollback to an earlier release, such an admin's repeat gets `IDEMPOTENCY_KEY_REUSED`. During a deploy [nothing is marked](admin_repeat_refused_in_deploy.md).

**Limits.** An earlier release marks nothing, and an admin's repeat must survive a deploy. So an unmarked record from before the database's wake still counts as the admin's own: the agent goes first, the database moves, and the admin is given the agent's reply.
Marking every scope would close that, but would refuse agents' repeats on older owners too. A field for the scope in the record needs a new format.
Deletions, imports, forks and restores are not marked yet.
A token for a database and one whose prefix is that whole name have one tenant, and count as one scope.
