# revoked_token_salvages: a token deleted a damaged database ten seconds after its revocation had returned

**Status:** fixed. **Kind:** security, lost data. **Found by** [an attack on keys, tokens and clients](../attack-on-keys-tokens-and-clients.md).

**How it showed.** In the simulator, `births/` stalled while a damaged database was being deleted. The token was revoked meanwhile, and the deletion applied when the stall ended. The damage might have been repaired.

**Cause.** The caller was [judged](revoked_admin.md) before the writes that prepare such a replacement: its jump, its spill and [the note of its key](keys_lost_with_damage.md). Each waits for as long as the bucket does.

**Fix.** It is judged again just before the swap. A sound database needs no such check, since it is closed straight after the first, and its old state is never served again by that owner.

**Test.** `a_deletion_that_waits_for_the_marker_spares_a_damaged_database_once_its_token_is_revoked`, in the simulator's `salvage.rs`. It fails without the fix.

**Cost.** Such a request ends in 504, and its key stays noted, so another token needs a new one.

**Attacked.** Its test fails without the fix, and the rest was only read. Nothing waits between the check and the swap. A request that is stopped there leaves a jump, a spill and a note, as one that loses the swap does.
A swap that has been sent can still land after the revocation, if the bucket holds it.
