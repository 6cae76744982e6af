# backup_revives_revoked_tokens: a restored fleet accepted tokens that had been revoked

**Status:** fixed in part. **Kind:** security. **Found by** a review of the limits that the manual admitted.

**How it showed.** A token that was revoked after the last backup worked again on a fleet that was started on it.

**Cause.** A backup cannot know what happened after it, and took no news for none.

**Fix.** The first node on a backup stores the time, and the fleet refuses every token that is older or has no `iat`. `roost fleet set --accept-earlier-tokens` ends that. Asking the original was rejected: it is usually gone, and a drill must not touch it.

**Test.** `a_restored_fleet_refuses_the_tokens_that_may_have_been_revoked_since_its_backup`.

**Cost.** After a restore, clients need new tokens or that command. Later suspensions and quotas are still lost, as later commits are, so a suspended tenant gets in if it is issued a new token.

**Another tool's copy** starts only once it is [adopted](../incarnations.md), which cuts its tokens off in the same way. The `copy` case of `tests/repro/backup_revives_revoked_tokens.py` holds.

**What is left.** The suspension, which that script shows, and which is expected to fail. A backup has the same bytes whether or not a tenant was suspended afterwards, so only suspending every tenant would do.
