# very_narrow_peer_link: large requests can get a sound node sealed, if its link to its peers is very narrow

**Status:** open, for a burst that fills the link for about 10 s at once. **Kind:** other promise.

**How it showed.** Seven real nodes, of which one had 2 Mbit/s to its peers. Each of the six others passed it slow statements of 61 KB. It was sealed as cut off in five runs of six, and in none of five with no padding.
A neighbour's writes waited up to 8 s, and none failed. At 8 Mbit/s it was not sealed.

**Cause.** The one padded ping of [padding_fills_the_link](padding_fills_the_link.md) queued for over 4 s and was taken for lost, and the padded pings that followed choked the link.
A watcher also waited for one late answer at a time, so a queue of over 3 s looked like silence.

**Fix.** A padded ping is lost only once a bare one that followed it has ended first, which on a full link it cannot. Bare pings no longer wait for each other. And after an answer that was late, a peer
is given three times as long before it counts as cut off, up to 10 s. In the simulator that holds for seven nodes at 1 Mbit/s, where it failed, and twelve at 2. The real nodes were not run again.

A burst could still keep the first answer away for over 4 s. But a full link carries something to somebody, so a watcher now asks its side of the fleet whether any message from the peer has arrived since it ceased to answer.
If so, the peer is given the 10 s. And the trials had doubled each burst, so none is sent while a bare ping takes over 1 s, or another trial is still on its way. That holds for seven nodes at 0.4 Mbit/s, in either direction, and twelve at 1.

**What is left.** A burst that keeps every answer from a watcher for 10 s: seven nodes at 0.2 Mbit/s, or three at 0.12. A node that can send and not receive is heard from too, and P5 leaves no longer to tell them apart.

**Test.** `large_calls_that_fill_a_very_narrow_link_seal_nobody` and `a_burst_that_fills_a_link_for_seven_seconds_at_once_seals_nobody` fail without the fixes. `a_burst_that_fills_a_link_for_fourteen_seconds_at_once_seals_nobody` is expected to fail. All are in the simulator's `partitions.rs`.

**Cost.** A node that is cut off just after its answers were over a second late is sealed up to 6.5 s later, and so is one whose cut lets its own messages out. Each message between nodes takes one more lock. A watcher has up to 50 bare pings outstanding to a peer in doubt.

**What failed.** The first two changes alone: the padded pings of six nodes, sent together, left a gap of over 3.5 s between answers.
Signs of life alone failed too, since the trials stretched a burst of 7 s to over 10.

**Attacked.** In the simulator, fleets of 2, 3 and 7 had one link full for 3 to 12 s, and then a second fault. After a freeze the databases were back within 4 s, and after a cut within 13 s. When large messages began to hang it took up to 14 s,
but 20.2 s in [a fleet of two](two_nodes_broken_link.md), before its late turn was brought forward.
