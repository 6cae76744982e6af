# one_slow_begin_marks_all: on a starved machine, a busy database's transactions get 429 as slow requests

**Status:** fixed. **Kind:** false refusal (D12). **Found by** the check of the promises.

**How it showed.** `the_calm_are_not_refused` broke in [all four runs](../checking-backups-waits-and-history.md#runs) on 20 cores with a load average over 100, and in neither of two on quiet cores.
In seed 101 nearly all of its 199 cases were the first request of a transaction on one hot database, some of them first copies. It has also broken on four quiet cores, just after two nodes died. Nothing was lost.

**Probable cause,** from reading. It is what [waiting_writers_called_slow](waiting_writers_called_slow.md) left. A request's time is of the wall clock, so one that is preempted and then dropped counts as slow.
Reruns are known by their bodies, and every client's `BEGIN` has the same one. So all of them then need one of two places, which each keeps while it waits for the writer's turn.
Those rules are as they were at `5eeb6eea`, but no earlier build was run under the same load.

**Fix.** A request that seems to begin a transaction needs a place only once it proves slow. `a_begin_that_was_slow_and_dropped_gets_no_other_clients_refused` tests that.
It fails without the fix.

**Cost.** None was measured. A slow request that has a `BEGIN` is held back one attempt later than before.
