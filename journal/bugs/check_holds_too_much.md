# check_holds_too_much: an import held at once what SQL had needed only one at a time, and ran out of memory

**Status:** fixed. **Kind:** wrong answer. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** In the engine, with small limits, three exports were refused whose schemas were within their limit: one of 1,200 R-trees, one of a table with 40 indexes on a virtual column that is computed from ten others,
and one of 150 indexes on a table with a name of 50 KB. None was built at the real limits, which are 32 times as large or more.

**Cause.** A virtual table that is connected keeps its statements, which are several times its part of the schema. The integrity check left each connected, and so did the one transaction in which every object is made again.
And the check of a table is one program for all its indexes, each of which has the whole code of the virtual columns that it uses. The objects were also sorted by their table's name, of which each index has a copy.

**Fix.** The objects are sorted by a hash of that name, and each table is made again in a transaction of its own. With `check-in-parts.patch` the check disconnects each virtual table when it is done. If it runs out of memory all the same, the file is checked once more,
with a statement for each index of a table that has virtual columns.

**Test.** `virtual_tables_that_cannot_all_be_connected_at_once_are_imported`, `indexes_that_cannot_all_be_compiled_at_once_are_checked_one_by_one` and `many_indexes_of_a_table_with_a_long_name_are_imported`
in the engine's `import.rs`. For each of the four parts, one of them was seen to fail without it.
The second also damages the first, a middle and the last index, and each is found.

**Cost.** One more patch. A file that is refused for its memory has been checked twice. In the second check a table's trees are walked once for each of its indexes.

**What failed.** Nothing else was built. Always going by index would have made ordinary imports slower.

**Attacked.** On our SQLite alone, a file with virtual columns, partial and unique indexes, a `WITHOUT ROWID` table and three kinds of virtual table had one byte changed, 5,800 times. The ordinary check, the check by table and the check by index
agreed on every one, and refused 3,944. Only read: indexes whose names are numbers or a table's, and a lack of memory in the midst of the second check. Nothing was found.
