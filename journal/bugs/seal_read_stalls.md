# seal_read_stalls: reads that stopped halfway held a failover up for 40 s

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** The sealer's replies stopped halfway during half a second, with their connections open.

**Cause.** A seal's read that had begun was taken to be queued behind the others, so it got no copy and three times the limit. A second sealer was meant to
rescue it, but bytes in flight were enough for the first to say that it was at work. And the limit ran in whole windows, so a stall could take twice as long to
notice.

**Fix.** `protocol::seal_progress` follows whether a node's seals get answers or gain bytes. Only then does the sealer ask to be left alone, and a read counts
as queued only if the others have moved without a pause since it last did. Otherwise it gets a copy, and is given up after 3 s. Every request's limit now runs
from when its bytes last moved, to within a second.

None of this bears on safety. Any number of nodes may seal a term at once, and every copy of a write has the same bytes and the same condition.

**Test.** `a_seal_whose_reads_stop_halfway_ends_in_time`, with two nodes and four. `a_sealer_whose_bytes_move_slowly_is_left_alone` and `large.rs` hold the
other side.

**Cost.** A timer each second for a request that takes that long.

**What failed.** Copies alone took 17 s: a hundred stalled reads hold all of the seal's room, and the first copy to succeed made the rest look queued again.
Lending them the room for hedges took 14 s.

**Attacked.** By reading, and by seals on buckets of 0.6 to 2 MB/s, whose slow reads ended and brought in no second sealer.
