# tenants_share_keys: two tenants of one database shared idempotency keys

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The second tenant's write got 200, with the first one's reply, and was never applied.

**Cause.** A caller was a token's subject and its access, and subjects are optional.

**Fix.** The `tenant` claim is hashed into the subject, for keys and batons alike. The tenant that a `db` or a `prefix` implies is not: a token that was renewed with a wider scope would then apply its repeat a second time.

**Test.** `two_tenants_of_one_database_have_keys_of_their_own`.

**Cost.** A renewal must keep the tenant. Subjects hash differently, so keys and batons of earlier builds are not recognised.

**Attacked.** A token with no `tenant` claim is the tenant of its `db` or `prefix`, so the bug remained for tokens with neither claim.
Giving each implied tenant keys of its own was worse: the repeat of a token that was renewed with another scope applied twice, and its transaction was lost to `BATON_INVALID`.
Nothing tells such a renewal from a neighbour, so neither guess is safe. These tokens are one caller again, but the tenant that pays is hashed into the request (`Caller::seed`), and a key under another scope gets `IDEMPOTENCY_KEY_REUSED`.
A baton of a held stream does tell, so a transaction and the repeat of its COMMIT outlast the renewal. The tests are `a_key_under_another_scope_is_neither_applied_again_nor_taken_for_a_repeat` and `a_token_that_is_renewed_with_another_scope_keeps_its_transaction`.
The cost is that refusal, which a subject or a tenant in the token avoids.
