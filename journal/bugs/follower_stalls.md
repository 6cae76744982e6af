# follower_stalls: while listings hung, a node stopped reading the rules

**Status:** fixed. **Kind:** security. **Found by** someone who showed it in the simulator; it is not recorded who.

**How it showed.** In the simulator, a node saw its peer's term end while listings got no answer. It never learned of a suspension that was in `policy`, though it could read that.

**Cause.** A round of the follower ends only with its listing of [the copies](older_policy_put_back.md), and with any write that mends `policy`. Meanwhile it asked only its peers, which may be gone, or stalled alike.

**Fix.** While a round waits, the node also reads `policy` every 5 s.

**Test.** The simulator's `a_node_whose_listings_hang_still_follows_the_rules`. It fails without the fix.

**Cost.** Those reads are of the whole object.

**Attacked.** By reading only; nothing was found.
