# waits_for_memory: waiting for a share of memory could end a node, stall it, or get a sound file refused

**Status:** fixed. **Kind:** crash, hang and wrong answer, brought by the fix of [many_tenants](many_tenants.md). **Found by** an attack on the fix of [many_tenants](many_tenants.md).

**How it showed, and why.** Each needs a full ledger.

- A fiber that pauses first pays for its stack, and could begin a second wait there. If its request was dropped meanwhile, it then paused though it was cancelled, which ends the process.
- An import's check that was ended for another's memory looked like one that had run out of time. A sound file got 400 `BAD_FILE`.
- Each waiter summed the whole queue forty times a second, under one lock. With 19,500 of them, `/health` took 15 s.
- HTTP/2 went on taking in a body that waited, and nobody was charged. 560 such bodies took a node of 512 MiB to 520.

**Fix.** A stack that is owed is charged at once. Being ended is recorded as the ledger's refusal, which every caller looks for first. The queue keeps its totals, and a waiter counts only as far as memory is free: `/health` took 0.1 s.
A body that has had to wait counts as unread, as an import's does: the node reached 449 MiB.

**Test.** In that order: `a_request_can_be_dropped_while_it_waits_for_the_memory_of_its_stack` and `a_check_that_is_ended_for_anothers_memory_does_not_blame_its_file` in the engine, `tests/repro/queue_for_memory.py`,
and `a_connection_answers_for_a_body_that_waits_for_memory` in the API.

**Cost.** Near its limit a node may cut an HTTP/2 connection on which a body waits for memory. Eight such bodies could [fill a connection's window](waiting_bodies_fill_the_window.md).
