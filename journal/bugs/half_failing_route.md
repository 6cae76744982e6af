# half_failing_route: a node that lost six reads in ten kept its databases, and they waited for a minute

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** With 60% of one node's reads swallowed, 5 to 10 of its 24 databases took no write for over 20 s.

**Cause.** A trial was one request, and a pass counted twice as much as a failure. So the evidence grew only if over two in three failed, though a wake needs
several in a row.

**Fix.** The trial of an overdue request is now five requests, and fails if any is lost. The evidence grows from a loss of about one in five. The peer makes the
same five, so for a loss that both share the two still fail equally often, which is all that the bound on false convictions needs. A 503 to one of the four
repeats is ignored, so throttling is judged as before.

**Test.** `a_route_that_swallows_some_of_its_requests_keeps_no_database_waiting`, and `reads_that_every_route_swallows_now_and_then_move_nothing`.

**Cost.** Four more requests of up to 16 KB for each trial that passes, only while something is overdue. A node with a lossy route now hands over where it used
to be slow.

**Attacked.** Five simulated nodes for ten minutes each, with 5, 13 and 25% of all reads, or of all writes, swallowed on every route: no handover in twelve runs, and no wait over 15 s.
