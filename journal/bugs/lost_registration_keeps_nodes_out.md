# lost_registration_keeps_nodes_out: a new node cannot serve once the objects under `peers/` are removed

**Status:** open. **Kind:** hang. **Found by** an independent tester.

**How it showed.** Those objects were removed under three running nodes. A fourth was ready for a few seconds, and then answered 503. The three served on.

**Cause.** A node registers its key once for each term, and never looks again.

**What a fix needs.** A node that a peer refuses must write its registration again. None has been tried.

**Test.** `tests/repro/lost_registration_keeps_nodes_out.py`, which is expected to fail.

**Until then.** A node that is restarted registers anew.
