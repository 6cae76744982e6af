# lost_registration_keeps_nodes_out: a new node could not serve once the objects under `peers/` were removed

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** Those objects were removed under three running nodes. A fourth was ready for a few seconds, and then answered 503. The three served on.

**Cause.** A node registered its key once for each term, and never looked again.

**Fix.** A node reads its own registration every 5 s, and at once when a peer disowns it, and writes it again if it is gone. It writes only to its own bucket, so a node on a copy of that is still refused.

**Test.** `tests/repro/lost_registration_keeps_nodes_out.py`, which failed before.

**Cost.** One read for each node every 5 s.
