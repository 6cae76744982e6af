# admin_key_shared_with_agent: an agent was given an admin's reply

**Status:** fixed, but under an owner of an earlier release. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** An admin token and a token for one database, neither with a subject or a tenant, sent the same keyed `DELETE ... RETURNING`. Both were told that they had taken the one job.

**Cause.** Such tokens are told apart by the tenant that pays, which for both is the database.

**Fix.** A record says which of the two kinds of token left it (`KeyScope`), for SQL and for replacements alike. The other kind gets `IDEMPOTENCY_KEY_REUSED`.
Such a request takes no step of a transaction, so the scope is stored as a step of stream zero. Every release carries that along and ignores it, so no layout changes.

**What failed.** The first fix put a mark in an admin's hash. Earlier releases then [refused its repeats](admin_repeat_refused_in_deploy.md). And an unmarked record might be an agent's or an earlier release's, so after a move the admin still got the agent's reply.
Marked records are still recognised.

**Test.** `an_admin_and_a_databases_token_never_share_a_reply`, and the script of this name.

**Cost.** Two bytes in such a record.

**A `db` and a `prefix` of one name** have one tenant, and so one hash. Storing two more scopes told them apart, and was undone: [a rollback could not read them](rollback_forgets_key_scope.md).
No other hash or step will do either. An earlier release gives a record to such a token, and not to an admin, only if it has just the hash and the step that it has today.

So those stay, and one more bit says which of the two it was. It is appended to a commit and to a block, as a record's txid is, where earlier releases do not read. A record or a call that lacks it matches both, so no true repeat is refused in a deploy.
The refusal of the second token is kept under a key of its own. Under the usual one, an earlier release would find it for the first token's repeat. Nor do the two share a transaction that a keyed `BEGIN` has opened.

The script's `prefix` case now holds. Fleets also went from each of `f8073616`, `76f49bab` and `0629eded` to this build, back, and forward again: every repeat got its first reply. It costs one to three bytes in such a record, and one more look in the index.

**Limits.** An owner of an earlier release does not check these scopes, or only an admin's. It could be made to only by another hash, and it would then refuse true repeats, as above.
The bit is also missing if such a node took the request or packed the record, and, before format 4, after the owner has died.
