# dump_shifts_search_rows: after a dump and an import, a search found rows that did not match

**Status:** fixed. **Kind:** wrong answer. **Found by** the differential test of dumps.

**How it showed.** It took a search table whose external content had no `INTEGER PRIMARY KEY`, and some deleted rows.

**Cause.** `.dump` renumbers the content's rows, and keeps the index as it was.

**Fix.** The old rowids are gone, so `roost import` refuses a dump in which the content is numbered from 1 with no gap and the index has a higher row. The message names both ways out.

**Test.** `tests/repro/dumps_differential.py`.

**Cost.** An index that was stale in that way before the dump is refused too. The shift is not noticed if the search table keeps no sizes (`columnsize=0`, `matchinfo=fts3`), or has not indexed its content's last rows.
