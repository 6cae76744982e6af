# sound_dump_with_vectors_refused: `roost import` refuses some sound dumps that have vectors or an R-tree

**Status:** open. **Kind:** needless refusal, and a regression from `0629eded` by the fix for [dump_shifts_rtree](dump_shifts_rtree.md). **Found by** an independent tester.

**How it shows.** A `vec0` table, an R-tree or an FTS5 table with no sizes goes by an `INTEGER PRIMARY KEY`, and has an id that its table lacks, or has no table. An unrelated table has a text key, and a fitting number of rows. The plain `.dump` is refused with "does not match its rows".
Nothing is lost. The file itself imports, as does a dump with `--preserve-rowids`.

**Cause.** In `cli/src/sql/dump/rowids/unnamed.rs`, unless one table has every id exactly once, any renumbered table of a fitting size is blamed. A dump does not say which table the ids mean.

**No fix has been tried.** A `vec0` table that declares its own `INTEGER PRIMARY KEY` could be exempt. A looser match for the others would let more shifted dumps through.

**Test.** `tests/repro/sound_dump_with_vectors_refused.py` is expected to fail.
