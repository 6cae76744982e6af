# seal_pack_vanishes: a blip as the sealer wrote the last pack held a failover up for a minute

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** The route swallowed the pack's write and its twin within 0.3 s, and was sound afterwards.

**Cause.** A large write has two copies at most, and each had 10 s and 5 s for each megabyte. Meanwhile the sealer kept the others away. Large commits, layers
and an owner's packs could hang as long.

**Fix.** The first copy of a large upload still waits out a narrow link. The other is started over, after twice the time that it should need, then four times,
and so on up to 10 s. A sealer vouches for an upload only for the time that it should need, or 4 s, and sending it again does not count.

None of this bears on safety. Any number of nodes may seal a term at once, and every copy of a write has the same bytes and the same condition.

**Test.** `a_seal_whose_last_pack_vanishes_with_its_copy_ends_in_time`, `a_sealer_whose_route_swallows_its_pack_is_relieved` and
`a_large_commit_that_vanishes_with_its_copy_is_sent_again`.

**Cost.** A few more requests while large uploads hang, and never more than two in flight. A sealer whose upload takes over twice as long as its link has lately
needed gets a rival.

**Attacked.** Six nodes on a bucket of 0.6 to 2 MB/s, with a link whose speed nobody had measured. Below 2 MB/s the rivals [kept the seal from ending](rival_sealers.md), which is
mended. The restarted copy was only read: it has the same bytes and condition, and is counted as a repeat.
