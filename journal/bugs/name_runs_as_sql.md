# name_runs_as_sql: dropping an FTS4 table ran SQL that was hidden in its name

**Status:** fixed. **Kind:** security. **Found by** a tester of the fix for [external content](content_taken_for_inner.md), which did not cause it.

**How it showed.** A table with external content had a line break and an `UPDATE` in its name. Its `DROP` ran that `UPDATE`, which wrote any bytes to another search table's inner tables. It reached only that database.

**Cause.** To spare external content, stock FTS4 turns its last `DROP` into a comment, which the line break ended. A module's own SQL may write inner tables.

**Fix.** That `DROP` is a statement of its own, and is not run then (`namesakes.patch`). No other SQL of SQLite's or sqlite-vec's is made with such a comment.

**Test.** `dropping_a_search_table_runs_nothing_that_is_in_its_name`, in the engine's `sqlite.rs`.

**Cost.** None.

**What failed.** Nothing.
