# dump_shifts_viewed_rows: an import misses that a dump has renumbered the rows behind a view

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A search table's content was a view with a `WHERE`, over a table with no `INTEGER PRIMARY KEY` and a deleted row. After `.dump` and an import, a search found another row. A table with `content=''` that is joined by rowid shifts unnoticed too.

**Cause.** The check of [dump_shifts_search_rows](dump_shifts_search_rows.md) wants content that is numbered with no gap, and the view leaves gaps.

**Why it is open.** No fix has been run. Without that condition, sound dumps would be refused whose view hides a row that was once indexed.

**Way out.** Import the database's file, or dump with `.dump --preserve-rowids`.

**Test.** `tests/repro/dump_shifts_viewed_rows.py` is expected to fail.
