# slow_clock_restore_revives_tokens: a slow clock on a restored fleet's first node revived revoked tokens

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** That node was ten minutes slow. A token that had been revoked after the backup worked again, on every node.

**Cause.** The node stored its own wall clock as the time of the restore.

**Fix.** It writes the settings, reads the store's date on that write, and stores that. The later of the two clocks was rejected, since one fast node would then lock out every new token. A rule with no clock would need a mark in each token, which issuers do not make.

**Test.** `tests/repro/slow_clock_restore_revives_tokens.py`.

**Cost.** A restore takes a second and three requests more.

**What is left.** The time is as good as the store's clock, and a token's `iat` as its issuer's.
