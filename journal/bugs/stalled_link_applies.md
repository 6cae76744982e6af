# stalled_link_applies: a batch that was sent once and had failed committed later, through the router's first attempt

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** The link to the owner stalled, and the router's second attempt failed in a SELECT. When the link recovered, the first attempt committed.

**Cause.** That of [failed_batch_applies](failed_batch_applies.md), under the key that the router makes up.

**Fix.** The same. The engine does not ask whose the key is.

**Test.** The engine's test of that bug, and this script.

**Cost.** None beyond that fix's.

**Attacked.** With [failed_batch_applies](failed_batch_applies.md), whose hole it shared. By reading: the router turns any refusal of a keyless request into a 504 while an attempt of its own could commit.
