# export_never_ends: beside a busy node, `export --bucket` and `verify` could read its log for ever

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** With a few reads in a hundred stalling, the export of a database of two pages had not ended after 150 s.

**Cause.** If the ring came round over a slot before it was read, the reader threw everything away and began again, with no limit.

**Fix.** It never begins again. A cell is reused only below the watermark, and the packs of the term's record, which is read again afterwards, hold all that is below it. So what was found in such slots is ignored. One pass goes at most once round the ring. The loop that follows a database from owner to owner has 20 tries, and then ends with an error that says to try again.

**Test.** The simulator's `a_log_that_outruns_its_reader_is_read_all_the_same`. It fails without the fix.

**Cost.** None.

**Attacked.** By reading: a cell that a later round of the ring has taken does not count as free, so the reader goes on past it, and misses nothing above the new watermark.
