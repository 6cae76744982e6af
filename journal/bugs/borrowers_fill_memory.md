# borrowers_fill_memory: a small successor refuses wakes while it holds borrowed commits

**Status:** open. **Kind:** refusal. **Found by** `garbage_merges.py`, when format 4 became the default.

**How it showed.** A node of 16 GiB wrote 45 MB to each of 24 databases, and was restarted 8 s later with 512 MiB. Eleven of their first reads got 429, each for 63 MiB. In format 3 none did.

**Cause.** By reading: a claim with much history borrows, and so holds the replayed pages and the commits until its first checkpoint. In format 3 it would spill them before it served. A wake that finds no room is refused, and does not wait.

**Test.** `borrowers_fill_memory.py`, which has the original timing. `garbage_merges.py` is about merges, so it now waits for its data to reach layers before the restart.
