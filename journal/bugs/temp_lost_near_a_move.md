# temp_lost_near_a_move: a stream that was in use lost its TEMP table, on a node that had no fault

**Status:** one cause is fixed. **Kind:** broken promise (D50). **Found by** `tests/promises/check.py --seed 2`, in 1 of 1,138 cases of one run, with three times as many busy threads as cores.

**How it showed.** A stream had read its TEMP table about twice a second for over 20 s, on an owner that was not sealed. Its database's home had rejoined the fleet 16 s before.
The next read, 0.3 s after a good one, took 1.1 s and got `STREAM_EXPIRED`. The database was then at its home. The client was told, and no row was lost.

**Cause.** A node hangs up on its calls to an owner when it turns to a relay, or gives up on a guess, and then sends them again. Either takes about a second of late pings, which busy cores are enough for.
The owner let a request run on after a hang-up only if it had a client's key or was in a transaction. Any other was dropped as it ran, with its connection, where the TEMP objects were.
The repeat then got `STREAM_EXPIRED`, and nothing kept the database from moving home. So the move followed the loss.

The check's reads have no key, and the 1.1 s fit. But the records of the two runs cannot prove that this was their cause.

**Fix.** A request runs on whenever its stream holds a connection.

**Test.** `a_stream_keeps_its_temp_objects_when_its_call_is_sent_again_by_another_way`, in the simulator's `handover.rs`, got `STREAM_EXPIRED` before.

**Cost.** A slow statement on such a stream is no longer stopped when its client hangs up, but only by its limits, as one in a transaction is.

**What is left.** Only the doubt about those two runs. No other cause is known, so no test can be expected to fail.
