# python_import_wal: `import_file` left out the rows in a `-wal` file

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The import succeeded with none of three committed rows.

**Cause.** It sent the main file alone.

**Fix.** It refuses a file with a live `-wal` or `-journal` beside it, following symbolic links, as `roost import` does. `export_file` refuses such a place too, since SQLite would apply that log to the new file.

**Test.** `test_a_file_with_a_log_beside_it_is_neither_sent_nor_replaced`. It fails without the fix.

**Cost.** None.
