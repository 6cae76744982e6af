# sound_dump_with_vectors_refused: `roost import` refuses some sound dumps that have vectors or an R-tree

**Status:** fixed; the last section says how. **Kind:** needless refusal, and a regression from `0629eded` by the fix for [dump_shifts_rtree](dump_shifts_rtree.md). **Found by** an independent tester.

**How it showed.** A `vec0` table, an R-tree or an FTS5 table with no sizes goes by an `INTEGER PRIMARY KEY`, and has an id that its table lacks, or has no table. An unrelated table has a text key, and a fitting number of rows. The plain `.dump` was refused with "does not match its rows".
Nothing is lost. The file itself imports, as does a dump with `--preserve-rowids`.

**Cause.** In `cli/src/sql/dump/rowids/unnamed.rs`, unless one table had every id exactly once, any renumbered table of a fitting size was blamed. A dump does not say which table the ids mean.

**Fix.** A table is blamed only if it has just as many rows as the index, and no column of any table has even half of the ids. A `vec0` table that declares its own key is exempt.

**Test.** `tests/repro/sound_dump_with_vectors_refused.py`, which failed before the fix.

**Cost.** More [shifted dumps](dump_shifts_rtree.md) pass, as they did in `0629eded`.

**What is left.** A dump is still refused if most of the index's ids are in no table, they have gaps, and a renumbered table happens to have just as many rows. That is byte for byte the dump of the commonest real shift, and a wrong answer is worse.
`sound_dump_with_vectors_refused.py as-many` is expected to fail.

## One rule in place of the guesses

No count of rows decides any more. By [one rule](../refusing-guesses.md#dumps) all such dumps are refused, with the cause named, and `--allow-new-rowids` imports them. The script passes that flag.
