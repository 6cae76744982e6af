# very_narrow_peer_link: large requests can get a sound node sealed, if its link to its peers is very narrow

**Status:** open, for a burst that fills the link for about 8 s at once. **Kind:** other promise. **Found by** an attack on the fix of [padding_fills_the_link](padding_fills_the_link.md).

**How it showed.** Seven real nodes, of which one had 2 Mbit/s to its peers. Each of the six others passed it slow statements of 61 KB. It was sealed as cut off in five runs of six, and in none of five with no padding.
A neighbour's writes waited up to 8 s, and none failed. At 8 Mbit/s it was not sealed.

**Cause.** The one padded ping of [padding_fills_the_link](padding_fills_the_link.md) queued for over 4 s and was taken for lost, and the padded pings that followed choked the link.
A watcher also waited for one late answer at a time, so a queue of over 3 s looked like silence.

**Fix.** A padded ping is lost only once a bare one that followed it has ended first, which on a full link it cannot. Bare pings no longer wait for each other. And after an answer that was late, a peer
is given three times as long before it counts as cut off, up to 10 s. In the simulator that holds for seven nodes at 1 Mbit/s, where it failed, and twelve at 2. The real nodes were not run again.

A burst could still keep the first answer away for over 4 s. But a full link carries something to somebody, so a watcher now asks its side of the fleet whether any message from the peer has arrived since it ceased to answer.
If so, the peer is given 8 s. And the trials had doubled each burst, so one of 10 KB must pass before a larger is sent, and none is sent while another is still on its way. That holds for seven nodes at 0.4 Mbit/s, in either direction, and twelve at 1.

**What is left.** A burst that keeps every answer from a watcher for 8 s: seven nodes at 0.32 Mbit/s. A node that can send and not receive is heard from too, and P5 leaves no longer to tell them apart.

**Test.** `large_calls_that_fill_a_very_narrow_link_seal_nobody` and `a_burst_that_fills_a_link_for_seven_seconds_at_once_seals_nobody` fail without the fixes. `a_burst_that_fills_a_link_for_fourteen_seconds_at_once_seals_nobody` is expected to fail. All are in the simulator's `partitions.rs`.

**Cost.** A node that is cut off just after its answers were over a second late is sealed up to 6.5 s later, and one whose cut lets its own messages out 4.5 s later. A path that loses only messages of over 10 KB is found a second later. Each message between nodes takes one more lock. A watcher has up to 50 bare pings outstanding to a peer in doubt.

**What failed.** The first two changes alone: the padded pings of six nodes, sent together, left a gap of over 3.5 s between answers.
Signs of life alone failed too, since the trials stretched a burst of 7 s to over 10.

**Attacked.** In the simulator, fleets of 2, 3 and 7 had one link full for 3 to 12 s, and then a second fault. After a freeze the databases were back within 4 s, and after a cut within 13 s. When large messages began to hang it took up to 14 s,
but 20.2 s in [a fleet of two](two_nodes_broken_link.md), before its late turn was brought forward.

The signs of life and the rule for trials were attacked in the simulator too, and each had broken P5.

- *No trial was sent while a bare ping took over 1 s.* So on a link with a steady queue, large messages could hang for good: in fleets of 2, 3 and 7 the node was still unsealed after 60 s, where it had taken under 18.
  Trying only the calls that a ping had overtaken still took 19 s to over 60. The rule is gone, and the first trial is small instead. That takes 12 to 18 s where messages of over 8 KB hang, and 17 to 19 s where those of over 40 KB do,
  but 20.2 and 20.5 s in two of nine such runs with seven nodes. `a_queue_on_its_link_does_not_hide_that_a_nodes_large_messages_hang` fails with the old rule.
  A longer queue takes longer still, which stays open: `large_messages_that_hang_behind_a_long_queue_are_found_out_in_time` is expected to fail.
- *A node that was heard from was given 10 s.* One that could send and not receive was then replaced in 13.3 s, where it had been 6.9. With a bucket that takes 600 ms it was up to 20.3 s, and with a commit that takes 7 s to read, 20.5.
  At 8 s those are 11.3, 16.3 and 18.3 s. `a_node_that_cannot_hear_is_sealed_soon_enough_for_a_large_commit_to_be_read`, in `large.rs`, fails at 10 s.

Even at 10 s, a stall of the bucket of 5 s, a frozen peer or the death of two watchers during the wait took at most 18.6 s. A fleet of two takes 13.7 s with or without signs of life. None of this was run on real nodes.
