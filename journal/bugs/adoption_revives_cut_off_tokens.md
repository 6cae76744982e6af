# adoption_revives_cut_off_tokens: an adopted copy forgot which tokens its original had cut off

**Status:** fixed. **Kind:** security. **Found by** an independent tester, before format 5 was released.

**How it showed.** A token was revoked after a backup, so the restored fleet refused it only by its cut-off. That fleet was copied and adopted, and `--accept-earlier-tokens` made the token work again.

**Cause.** An adoption overwrote the cut-off. Only a backup kept the old one, in `backup/source`, which is where that flag finds the least that it may set.

**Fix.** An adoption first raises the time in `backup/source` to the copy's own cut-off.

**Test.** `tests/repro/adoption_revives_cut_off_tokens.py`.

**Cost.** A few more requests in an adoption.
