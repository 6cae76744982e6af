# check_holds_too_much: an import held at once what SQL had needed only one at a time, and ran out of memory

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** In the engine, with small limits, two exports were refused: one of 1,200 R-trees, whose schema was within its limit, and one of a table with 40 indexes on a virtual column that is computed from ten others.
Neither was built at the real limits, where they would take some 40,000 tables, or columns that expand to millions of instructions.

**Cause.** A virtual table that is connected keeps its statements, which are several times its part of the schema. The integrity check left each connected, and so did the one transaction in which every object is made again.
And the check of a table is one program for all its indexes, each of which has the whole code of the virtual columns that it uses.

**Fix.** Each object is made again in a transaction of its own. With `check-in-parts.patch` the check disconnects each virtual table when it is done. If it runs out of memory all the same, the file is checked once more,
with a statement for each index of a table that has virtual columns.

**Test.** `virtual_tables_that_cannot_all_be_connected_at_once_are_imported` and `indexes_that_cannot_all_be_compiled_at_once_are_checked_one_by_one` in the engine's `import.rs`. They were seen to fail with each of the three parts undone.
The second also damages the first, a middle and the last index, and each is found.

**Cost.** One more patch. A file that is refused for its memory has been checked twice. In the second check a table's trees are walked once for each of its indexes.

**What failed.** Nothing else was built. Always going by index would have made ordinary imports slower.
