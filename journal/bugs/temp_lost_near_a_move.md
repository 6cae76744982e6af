# temp_lost_near_a_move: a stream that was in use lost its TEMP table, on a node that had no fault

**Status:** open. **Kind:** broken promise (D50). **Found by** `tests/promises/check.py --seed 2`, in 1 of 1,138 cases of one run, with three times as many busy threads as cores.

**How it showed.** A stream had read its TEMP table about twice a second for over 20 s, on an owner that was not sealed. Its database's home had rejoined the fleet 16 s before.
The next read, 0.3 s after a good one, took 1.1 s and got `STREAM_EXPIRED`. The database was then at its home. The client was told, and no row was lost.

**Cause.** Not found. By reading, no move or early sleep is planned while a stream has TEMP objects, and `close_when_quiet` looks again.
The stream may have been ended first, for the node's memory, and the move have followed. The record keeps only the error's code, and its message would tell.

**Test.** None fails reliably. The check is `temp_tables_outlast_moves`.
