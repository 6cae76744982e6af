# full_link_costs_the_term: a node whose link is full of its own commits sometimes gives up its databases

**Status:** open. **Kind:** needless failover. **Found by** [telling the simulator's scenarios with other seeds](../breaks.md#scenarios-that-rest-on-luck).

**How it showed.** A node's link carries 2.5 MB a second behind a queue of up to 1.5 s, and its commits need more. With about one seed in six it gives up its term within 45 s, and is sealed. Nothing is lost. The scenario had passed by the luck of its two seeds.

**Cause.** In the one run that was read, it raced a peer with a write of 2 MB, the size of its pack, and took the peer's far earlier finish for a fault of its own route. Why [the excuse of a full link](../full-links.md) did not apply was not traced, and no fix has been tried.

**Test.** `it_keeps_them_every_time`, in the simulator's `congestion.rs`, is expected to fail. The scenario before it demands the same of its own two seeds.
