# admin_key_shared_with_agent: an agent was given an admin's reply

**Status:** fixed in format 5. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** An admin token and a token for one database, neither with a subject or a tenant, sent the same keyed `DELETE ... RETURNING`. Both were told that they had taken the one job.

**Cause.** Such tokens are told apart by the tenant that pays, which for both is the database.

**Fix.** A record says which of the two kinds of token left it (`KeyScope`), for SQL and for replacements alike. The other kind gets `IDEMPOTENCY_KEY_REUSED`.
Such a request takes no step of a transaction, so the scope is stored as a step of stream zero. Every release carries that along and ignores it, so no layout changes.

**What failed.** The first fix put a mark in an admin's hash. Earlier releases then [refused its repeats](admin_repeat_refused_in_deploy.md). And an unmarked record might be an agent's or an earlier release's, so after a move the admin still got the agent's reply.
Marked records are still recognised.

**Test.** `an_admin_and_a_databases_token_never_share_a_reply`, and the script of this name.

**Cost.** Two bytes in such a record.

**A `db` and a `prefix` of one name** have one tenant, and are one scope, so they still share replies. The script's `prefix` case is expected to fail.
Storing two more scopes told them apart, and was undone: [a rollback could not read them](rollback_forgets_key_scope.md). No other hash or step will do either: an earlier release gives a record to such a token, and not to an admin, only if it has just the hash and the step that it has today.

A second attempt, `d03138a7`, kept those, and appended one bit to a commit and to a block, where earlier releases do not read. With it the `prefix` case held, and fleets went from each of three earlier releases to it, back, and forward again with every repeat answered.
It was undone because it changed two stored layouts without their version. It belongs in the next format.

**Limits.** An owner of an earlier release does not check these scopes, even against an admin's. It could be made to only by another hash, and it would then refuse true repeats, as above.

**In format 5** the second attempt is back, with its bit in the record's annex. The script's `prefix` case holds. A record that was written in format 4 does not say which kind left it, and still answers both.
