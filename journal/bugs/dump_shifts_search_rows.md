# dump_shifts_search_rows: after a dump and an import, a search found rows that did not match

**Status:** fixed. **Kind:** wrong answer. **Found by** the differential test of dumps.

**How it showed.** It took a search table whose external content had no `INTEGER PRIMARY KEY`, and some deleted rows.

**Cause.** `.dump` renumbers the content's rows, and keeps the index as it was.

**Fix.** The old rowids are gone, so `roost import` refuses such a dump, and names the ways out. If the dump has copied an index, and has filled its content with no rowids, the module's `integrity-check` compares the two (`sql/dump/rowids.rs`).

**Test.** `tests/repro/dumps_differential.py`.

**Cost.** Such content is tokenized once more. An index of only some of its rows is refused even if no row has moved.

**What failed.** The first fix compared the highest rowids of the index and the content. It missed tables that keep no sizes, unindexed last rows, [views](dump_shifts_viewed_rows.md) and [rowids from 0](dump_shifts_rows_from_zero.md).
Rebuilding the index was rejected, since a search would then find rows that the application had left out of it.
