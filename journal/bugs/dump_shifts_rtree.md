# dump_shifts_rtree: an imported dump renumbered the rows behind an R-tree

**Status:** fixed; the last section says how. **Kind:** wrong answer. **Found by** an independent tester of `0629eded`.

**How it showed.** A table with a `TEXT` key and a deleted row was joined by rowid to an R-tree. After a plain dump and an import, a query found its match's neighbour. So it did with a `vec0` table.

**Cause.** Only full-text tables were [checked](dump_shifts_unchecked_search.md).

**Fix.** The dump is refused if a renumbered table has just as many rows as the index but ends below its highest id, and no column of any table has even half of the ids.
A first rule blamed any table with enough rows, and [refused ordinary sound dumps](sound_dump_with_vectors_refused.md).

**Test.** `tests/repro/dump_shifts_rtree.py`, which also has dumps that must be accepted.

**Cost.** An index whose ids mean something outside the database is refused needlessly if such a table happens to have as many rows. `.dump --preserve-rowids` passes.

**What is left.** A shift passes if the index has more or fewer rows than its table, if some column happens to have half of the ids, or if a `vec0` table declares its own key. Sound databases have the same dumps.
`dump_shifts_rtree.py partial` is expected to fail.

## One rule in place of the guesses

The checks above, and the cases that they missed, are gone. By [one rule](../refusing-guesses.md#dumps), a dump that has copied an index and renumbered a table is refused, unless the index shows that it is not affected. The cases that were expected to fail now hold.
