# rollback_forgets_key_scope: after a rollback, an admin was given an agent's reply

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A database's token took a job under a key. The fleet went back to 76f49bab, an admin sent the same request, and it got the same job.

**Cause.** A fix of [admin_key_shared_with_agent](admin_key_shared_with_agent.md) stored two new scopes with no new version. To 76f49bab such a record has no scope, and matches any caller.

**Fix.** That change was undone before any release had it.

**Test.** The tester's script failed before and holds now. It is not kept, since it needs a build of 76f49bab.

**Cost.** A `db` token and a `prefix` token of one name are one scope again. That is the smaller fault, as they have one tenant.
