# settings_from_backup_lock_out: the advice for a damaged `settings` made the fleet refuse every token

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** `roost fleet show` said to restore the object from a backup. After that, every earlier token got 401.

**Cause.** One message served all damaged objects. But a backup's `settings` are made to [refuse earlier tokens](backup_revives_revoked_tokens.md).

**Fix.** The message for this object gives the manual's procedure, and the manual warns against the copy.

**Test.** `tests/repro/settings_from_backup_lock_out.py`.

**Cost.** None.

**What is left.** A fleet that is given that copy anyway passes for a restored one, until `roost fleet set --accept-earlier-tokens`.
