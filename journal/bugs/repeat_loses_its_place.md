# repeat_loses_its_place: a writer that timed out went to the back of the queue each time that it was sent again

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** Interactive transactions on a hot database had waited 18 and 24 s after faults. The simulator shows a way to that with no fault: behind a queue of 6 s, a `BEGIN IMMEDIATE` whose client waits 2 s for each attempt never gets the turn. That those runs took this way is likely, and not proven.

**Cause.** The writer's turn was a semaphore, which knows nothing of a waiter that has left.

**Fix.** It is a queue ordered by when a request's first copy came (`pages/queue.rs`). A place is kept for 10 s, for at most 1,024 requests, and used once. A repeat is known by its key, or by its body if it has none: otherwise clients with keys would starve those without. A writer that gives up its stack to wait keeps its place too.

**Test.** `a_repeat_keeps_its_place_in_the_queue_for_the_writers_turn`, in the simulator's `repeats.rs`.

**Cost.** Up to 32 KB for a database whose writers have given up. Keyless requests with one body share their places. The queue does not outlast a failover.

**Attacked.** On real nodes, 40 clients incremented one counter in transactions for 12 s, beside four that kept giving up after 50 ms. No increment was lost, and none took 2 s. By reading: a place is never in the queue twice, and one that is granted as its waiter leaves is passed on.
