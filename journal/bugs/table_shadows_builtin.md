# table_shadows_builtin: Roost's own queries read a user's table in place of a pragma

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, as a needless refusal.

**How it showed.** A database had a search table and a table named `pragma_table_xinfo`, and its fork got 400. Other such names failed an export, a job, the import of a dump, the console's list of tables and the connectors.
With a table `pragma_foreign_key_check(parent)`, a `COMMIT` after a dropped parent let an orphan through.

**Cause.** SQLite looks a name up among the tables before it tries its table-valued functions.

**Fix.** Every query of Roost's names such a function as `builtin.pragma_...` or `builtin.json_each`. There is no such schema, so no table is found, and SQLite then finds the function under any schema's name.
That is so in stock SQLite and in earlier releases, so commands and connectors need no new node. `temp.` would have left a TEMP table in the way, and to forbid the names would refuse files that SQLite accepts.

**Test.** `tests/repro/table_shadows_builtin.py`, all six of whose cases fail on `0629eded`, and Python's `test_a_table_may_have_the_name_of_a_function`.

**Cost.** None.
