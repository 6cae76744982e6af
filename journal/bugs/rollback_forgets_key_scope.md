# rollback_forgets_key_scope: after a roll-back, an admin was given an agent's reply

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A database's token sent a keyed write. The fleet went back to `76f49bab`, and an admin sent the same. It got the agent's reply, and its own write was skipped. No release had this.

**Cause.** A fix of [admin_key_shared_with_agent](admin_key_shared_with_agent.md) stored two new values of a key's scope with no new version. The earlier build took them for none, which matches any caller.

**A fix to try.** Undo that fix.

**Test.** None in the repository.
