# backup_revives_revoked_tokens: a restored fleet accepted tokens that had been revoked

**Status:** fixed in part. **Kind:** security. **Found by** a review of the limits that the manual admitted.

**How it showed.** A token that was revoked after the last backup worked again on a fleet that was started on it.

**Cause.** A backup cannot know what happened after it, and took no news for none.

**Fix.** The first node on a backup stores the time, and the fleet refuses every token that is older or has no `iat`. `roost fleet set --accept-earlier-tokens` ends that. Asking the original was rejected: it is usually gone, and a drill must not touch it.

**Test.** `a_restored_fleet_refuses_the_tokens_that_may_have_been_revoked_since_its_backup`.

**Cost.** After a restore, clients need new tokens or that command. Later suspensions and quotas are still lost, as later commits are, so a suspended tenant gets in if it is issued a new token. A copy by another tool is not known for a backup.

**What is left.** Those two, which `tests/repro/backup_revives_revoked_tokens.py` shows, and which are expected to fail. Neither has a fix. A backup has the same bytes whether or not a tenant was suspended afterwards, so only suspending every tenant would do. And another tool's copy has the bytes of a stopped fleet, which must start with its tokens.
