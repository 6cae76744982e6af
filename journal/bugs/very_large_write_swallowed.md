# very_large_write_swallowed: a route that swallows only very large writes is found out after more than 20 s

**Status:** open. **Kind:** hang.

**How it showed.** A successor's route swallowed writes of over 8 MB, and its claim had 13.5 MB. It handed over, and the database took a write 30 s after its
owner's death.

**Cause.** An upload shows no progress, so each judgement of it waits a second for every 4 MB: once for the write, once for the first full trial, and once more
for the rounds that follow. And a write is listed as overdue only when its next copy is due, which here lost 6 s.

**Fix.** Not tried. Listing it on time would leave about 24 s. The cure is probably to keep every write that a database waits for to 4 MB, as overflow objects
are.

**Test.** `a_successor_whose_route_swallows_only_a_very_large_claim_hands_over_in_time`, which is expected to fail.
