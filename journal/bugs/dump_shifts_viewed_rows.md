# dump_shifts_viewed_rows: an import misses that a dump has renumbered the rows behind a view

**Status:** fixed; the last section says how. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A search table's content was a view with a `WHERE`, over a table with no `INTEGER PRIMARY KEY` and a deleted row. After `.dump` and an import, a search found another row. A table with `content=''` that is joined by rowid shifts unnoticed too.

**Cause.** The check of [dump_shifts_search_rows](dump_shifts_search_rows.md) wants content that is numbered with no gap, and the view leaves gaps.

**Fix.** The index is compared with its content, whatever the rowids are. A view counts as renumbered if any table that it reads is.

A search table with no content names no table, so nothing can be compared. It is refused if no table has all of its ids as rowids, and a renumbered one has enough rows to have had them, but ends below the highest.

**What is left.** That misses an FTS4 table which keeps no sizes (FTS5's ids are then read from its index), and a table whose highest id is still a rowid. The second is byte for byte the dump of a sound database that has indexed other words for those rows.

**Test.** `tests/repro/dump_shifts_viewed_rows.py` and `dumps_differential.py`. `dump_shift_goes_unseen.py` is expected to fail.

## One rule in place of the guesses

The checks above, and the cases that they missed, are gone. By [one rule](../refusing-guesses.md#dumps), a dump that has copied an index and renumbered a table is refused, unless the index shows that it is not affected. The cases that were expected to fail now hold.
