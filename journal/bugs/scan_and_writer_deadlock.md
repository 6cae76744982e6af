# scan_and_writer_deadlock: ordinary transactions on a database that had just woken deadlocked

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** Of 24 transactions that each read and deleted 800 KB of cold rows, nearly all ended with 429 or 504. One after another they took 4 s.

**Cause.** A request that had read 128 cold pages had to wait for one of the node's eight turns at scanning, and kept it to its end. Eight kept theirs while they waited for the writer's turn, whose holder waited for one of theirs.

**Fix.** Nobody waits for a turn at scanning any more. It is only the right to read ahead, and a scan without one reads a chunk at a time. A turn is taken from a scan that has wanted no page for half a second (`storage/read_ahead.rs`).
The refusal "Too many scans are running" has gone with the wait.

**Test.** `scans_that_wait_for_the_writers_turn_hold_up_neither_the_writer_nor_a_neighbour`, in the simulator's `scans.rs`. It fails without the fix.

**Cost.** More than eight scans now run at once, the rest of them slowly. One that loses its turn reads again what it had sent for, up to 16 MB.

**Attacked.** By reading only: nothing waits for a turn, and a scan that loses one falls back to ordinary reads. The unit test's half about `needs_turn` went with the wait that it described.
