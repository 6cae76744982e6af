# route_drops_over_2mb: a node whose route swallowed only large writes found itself well

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** Writes of over 3 MB vanished. A commit of 5 MB never became durable, and its node kept the database. A sealer with that route kept all of a
dead node's databases down.

**Cause.** A trial was cut to 2 MB, and so always passed. For the sealer, see [seal_pack_vanishes](seal_pack_vanishes.md).

**Fix.** A cut trial that passes has also measured the link. If the write is overdue even at that speed, it is tried at its full size, and the node stays out
until that passes. A link that is only narrow does not get that far.

Larger writes were still found out too late: see [very_large_write_swallowed](very_large_write_swallowed.md).

**Test.** `a_node_whose_route_swallows_only_its_largest_writes_hands_over`.

**Cost.** Trials of up to 32 MB, for the node and a peer, while such a write hangs. The script's database is back in 14 s. A write and each trial are allowed a
second for every 4 MB, so by our reckoning a route that swallows only writes of over about 8 MB is found out, but after more than 20 s.

**Attacked.** Commits of 12 MB over sound links of 1 to 8 MB/s. The trials [convicted a healthy node](trials_fill_the_link.md), which is mended.
