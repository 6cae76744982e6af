# peer_room: one tenant's large requests got a healthy node sealed

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A tenant sent 33 slow requests of 16 MB, and smaller ones to fill the gaps, to a node of 16 GiB. Other tenants' requests waited, and its peers sealed the node.

**Cause.** A node declined every message from a peer, pings too, while it had 512 MiB of them in hand. That limit has no shares, and on a large node it came before the ledger's.

**Fix.** The limit is now half of the node's memory, and never under 512 MiB. The ledger charges a call twice its size and gives requests under half of the memory, so it always refuses first, and by shares.
Messages that a node only relays are still charged to no tenant there.

**Test.** `a_large_node_answers_while_it_holds_as_many_calls_as_its_ledger_could_admit`, in `host/tests/network.rs`. It fills exactly the old limit, but uses a new parameter, so only the script was run without the fix.

**Cost.** None.

**Attacked.** By reading only, which found nothing more.
