# waiting_writers_called_slow: small writes that had waited for their turn got 429 as slow requests

**Status:** fixed. **Kind:** false refusal (D12), brought by the fix of [slow_requests_livelock](slow_requests_livelock.md). **Found by** the check of the promises.

**How it showed.** In the check of the promises, with `--more-faults` and seed 9504 at `19f6f64`, on crowded cores. A hot database had a backlog after several faults, and its clients gave each attempt 4 s.
Three small requests got 429 within 2 s, where a crowd must wait until its time runs short. One was a first copy, whose body was the same as another client's.

**Cause.** A dropped request counts as slow if it has had 3 ms of the request threads and lived for a second, even if it spent that second waiting for the writer's turn.
The 3 ms are of the wall clock, so on a busy machine any request can reach them. Its rerun then keeps one of its database's two places while it waits for the writer's turn again, and a third rerun is refused after a second.

**Fix.** It must also have spent 100 ms running or in line for a thread, after it began. Waits for the writer's turn or for a page do not count.

**Test.** `writers_that_gave_up_waiting_for_their_turn_wait_again_and_are_not_refused` in the simulator's `cpu.rs`. The check of the promises was not run again.

**Cost.** Two readings of the clock for each slice that has to queue. A writer that was slow too, or met a node that was short of CPU, is still a rerun, and keeps its place while it waits for the turn.

**Attacked,** by reading only. The livelock's requests spend their time running or in line, so they still count. Nothing was found.
