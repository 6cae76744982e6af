# dump_shifts_unchecked_search: an imported dump searched the wrong rows

**Status:** fixed; the last section says how. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A table with a `TEXT` key was joined by rowid to a search table that keeps its own text, or whose column is named otherwise than its content's. After a plain dump and an import, a search found its match's neighbour.

**Cause.** The first kind was not checked. For the second, a comparison that could not run counted as a match.

**Fix.** Where the comparison cannot run, the indexed ids must be the content's. A table with its own text is refused if a trigger gives it rowids that no longer fit, or if it has another table's text under ids that no table has, and none of that table's keys. Gaps in its ids alone would refuse the many that are joined by a key.

**Test.** `tests/repro/dump_shifts_unchecked_search.py`, which also has dumps that must be accepted.

**Cost.** Such a copy is refused even if no query joins it. A dump does not hold the application's queries, so a shift still passes if no trigger shows the link and the text was changed on its way in.
`dump_shift_goes_unseen.py changed` shows that, and is expected to fail. To refuse it, an import would have to refuse every dump that has both a search table and a table with hidden rowids, since a sound database can have the same dump.

## One rule in place of the guesses

The checks above, and the cases that they missed, are gone. By [one rule](../refusing-guesses.md#dumps), a dump that has copied an index and renumbered a table is refused, unless the index shows that it is not affected. The cases that were expected to fail now hold.
