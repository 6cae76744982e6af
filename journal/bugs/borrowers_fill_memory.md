# borrowers_fill_memory: a small successor refused wakes while it held borrowed commits

**Status:** fixed. **Kind:** refusal. **Found by** `garbage_merges.py`, when format 4 became the default.

**How it showed.** A node of 16 GiB wrote 45 MB to each of 24 databases, and was restarted 8 s later with 512 MiB. Eleven of their first reads got 429, each for 63 MiB. In format 3 none did.

**Cause.** A claim with much history borrows, and so holds the replayed pages and the commits until its first checkpoint. A wake that found no room was refused, and did not wait.

**Fix.** A claim keeps what it has replayed only if the node has plenty, and the database has room for twice as much. Otherwise it spills, under the replay's charge, so such claims take turns.
A wake that has no room even for its record lets go of it, and waits for up to 8 s.

**What failed.** A first form took the wake's charge, and then asked whether the database was within its threshold. But a charge that cannot fit is granted for a fifth of its reserve, so the largest looked small.

**Test.** `tests/repro/borrowers_fill_memory.py`, and `garbage_merges.py`, which has its original timing again. In the simulator, `a_successor_that_inherits_more_commits_than_its_memory_holds_refuses_no_read_or_write` and `a_wake_that_finds_no_room_waits_for_it`.

**Cost.** Those databases wait for a layer's write, as in format 3.
