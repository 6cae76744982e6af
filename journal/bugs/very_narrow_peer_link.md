# very_narrow_peer_link: large requests can get a sound node sealed, if its link to its peers is very narrow

**Status:** open. **Kind:** other promise.

**How it showed.** Seven real nodes, of which one had 2 Mbit/s to its peers. Each of the six others passed it slow statements of 61 KB. It was sealed as cut off in five runs of six, and in none of five with no padding.
A neighbour's writes waited up to 8 s, and none failed. At 8 Mbit/s it was not sealed.

**Cause.** The one padded ping of [padding_fills_the_link](padding_fills_the_link.md) queues for over 4 s and is taken for lost. The padded pings that follow choke the link.

**Fix.** Not found. A longer wait leaves a real black hole too little of P5's 20 s, and with no padding [such a node keeps its databases for good](large_messages_hang.md). It needs calls that report their progress.

**Test.** `large_calls_that_fill_a_very_narrow_link_seal_nobody`, in the simulator's `partitions.rs`, is expected to fail.
