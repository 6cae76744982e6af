# operators_share_one_account: a thief's unfinished bodies got its revocation refused

**Status:** fixed. **Kind:** security.

**How it showed.** On a real node of 512 MB, a stolen admin token kept 6,000 changes of the rules waiting for the last byte of their bodies. Each revocation by another token got 429, and the command gave up after a minute.
Beside 1,500 larger ones, 11 of 20 had their connections cut and the rest got 429.

**Cause.** All operators' bodies were charged to one account, and their connections to one tenant. So the operator was refused as the largest holder.

**Fix.** On the fleet's routes, each token has an account of its own, for both.

**Test.** `one_operators_unfinished_bodies_get_no_revocation_of_anothers_refused`, which fails without the fix.

**Cost.** None that was measured.

**Limits.** An operator who has only the stolen token shares its account with the thief, and must make another or remove the key.

**What failed.** Nothing.
