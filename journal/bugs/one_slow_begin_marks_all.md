# one_slow_begin_marks_all: on a starved machine, a busy database's transactions get 429 as slow requests

**Status:** open. **Kind:** false refusal (D12). **Found by** the check of the promises.

**How it showed.** `the_calm_are_not_refused` broke in [all four runs](../checking-backups-waits-and-history.md#runs) on 20 cores with a load average over 100, and in neither of two on quiet cores.
In seed 101 nearly all of its 199 cases were the first request of a transaction on one hot database, some of them first copies. Nothing was lost.

**Probable cause,** from reading. It is what [waiting_writers_called_slow](waiting_writers_called_slow.md) left. A request's time is of the wall clock, so one that is preempted and then dropped counts as slow.
Reruns are known by their bodies, and every client's `BEGIN` has the same one. So all of them then need one of two places, which each keeps while it waits for the writer's turn.
Those rules are as they were at `5eeb6eea`, but no earlier build was run under the same load.

**A fix** might give the place back during that wait, or know a keyed request by its key.
