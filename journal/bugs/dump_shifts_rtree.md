# dump_shifts_rtree: an imported dump renumbered the rows behind an R-tree

**Status:** fixed where the dump shows the shift. **Kind:** wrong answer. **Found by** an independent tester of `0629eded`.

**How it showed.** A table with a `TEXT` key and a deleted row was joined by rowid to an R-tree. After a plain dump and an import, a query found its match's neighbour. So it did with a `vec0` table.

**Cause.** Only full-text tables were [checked](dump_shifts_unchecked_search.md).

**Fix.** Both are judged as a search table with no content is: the dump is refused if no table has their ids, and a renumbered one has enough rows to have had them, but ends below the highest.
One with columns of its own may well stand alone, so for that the table must have just as many rows.

**Test.** `tests/repro/dump_shifts_rtree.py`, which also has dumps that must be accepted.

**Cost.** An index whose ids mean something outside the database can be refused needlessly. `.dump --preserve-rowids` passes.

**Limits.** Those of [dump_shifts_viewed_rows](dump_shifts_viewed_rows.md): a shift passes if the highest id is still a rowid.
