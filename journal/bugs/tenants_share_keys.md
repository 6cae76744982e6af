# tenants_share_keys: two tenants of one database shared idempotency keys

**Status:** fixed. **Kind:** lost data.

**How it showed.** The second tenant's write got 200, with the first one's reply, and was never applied.

**Cause.** A caller was a token's subject and its access, and subjects are optional.

**Fix.** The `tenant` claim is hashed into the subject, for keys and batons alike. The tenant that a `db` or a `prefix` implies is not: a token that was renewed with a wider scope would then apply its repeat a second time.

**Test.** `two_tenants_of_one_database_have_keys_of_their_own`.

**Cost.** A renewal must keep the tenant. Subjects hash differently, so keys and batons of earlier builds are not recognised.

**Attacked.** A token with no `tenant` claim is the tenant of its `db` or `prefix`, so the bug remained for tokens with neither claim. For those the implied tenant now counts
(`tenants_that_only_their_scopes_tell_apart_have_keys_of_their_own`). The cost is that such a token must keep its scope when it is renewed, or a repeat applies again. One with a subject may still change it. Its Rust tests fail with the fix undone.
