# padding_fills_the_link: a tenant's large requests got a sound node sealed, if its link to its peers was full

**Status:** fixed. **Kind:** other promise. **Found by** an attack on the fix of [large_messages_hang](large_messages_hang.md).

**How it showed.** Seven real nodes, of which one had 20 Mbit/s to its peers. A tenant sent it requests of 1 MB through the six others. In 30 s it sent back 32 MB of pongs, and was sealed as cut off.
With no padding it was not.

**Cause.** Since [large_messages_hang](large_messages_hang.md), an overdue call padded every ping. A ping that is slow is sent again, directly and through two relays, so each peer added 60 KB several times a second to the queue that had made it slow.

**Fix.** An overdue call sends a single padded ping, which is not repeated for being slow. Other pings are padded only if it has had no answer in 4 s, and a late answer ends that.

**Test.** `large_calls_that_fill_a_narrow_link_seal_nobody`, seen to fail without the fix. The real nodes were not sealed in two more runs. For a still narrower link, see [very_narrow_peer_link](very_narrow_peer_link.md).

**Cost.** A node that large messages do not reach is sealed 4 s later. In the simulator its calls waited 11 to 15 s.

**Attacked.** By reading only, which found nothing. A trial's task ends with its peer's term, or after 14 s.
