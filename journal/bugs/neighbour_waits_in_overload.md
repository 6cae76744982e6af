# neighbour_waits_in_overload: beside an overload of many tenants, a calm tenant's commit can wait twice as long as usual

**Status:** open. **Kind:** broken promise (D70). **Found by** [telling the simulator's scenarios with other seeds](../breaks.md#scenarios-that-rest-on-luck).

**How it showed.** Sixty tenants offer a node three times what it can do. Their neighbour's commit usually takes 112 ms, and the scenario allows it 200. With about one seed in ten, one takes up to 255 ms. The scenario had passed by the luck of its three seeds.

**Cause.** About ten tenants of the crowd have lines as short as the neighbour's, so nothing tells it from them. The owner calls 26 tickets at a time, and those take 140 ms.

**What was tried.** [A trial build and two smaller changes](../hot-databases.md#a-calm-tenant-beside-a-backlog) each left a seed in 12 or 24 failing, and none was kept. Nothing has been tried since.

**Test.** `it_spares_their_neighbour_every_time`, in the simulator's `cpu.rs`, is expected to fail. The scenario before it demands the bound of its own seeds.
