# verify_blames_the_bucket: one garbled reply made `verify` call a sound layer damaged

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A proxy flipped one bit of one reply, and `verify` exited with 7.

**Cause.** The checks of layers and packs believed a single unchecked read. So did `inspect`.

**Fix.** All three go through the store's checked reads, which report damage only when a second, different read gives the same bytes.

**Test.** The simulator's `a_garbled_reply_is_not_reported_as_damage`. It fails without the fix.

**Cost.** One more read of whatever fails its checksum.

**Attacked.** By reading only; nothing was found.
