# import_takes_failed_dump: an import left a table out, and exited 0

**Status:** fixed. **Kind:** lost data. **Found by** the testers of `0629eded`, as two leads.

**How it showed.** Two dumps were joined, and the first ended in `ROLLBACK; -- due to errors`. Apart from that, a user's own table named `libsql_vector_meta_shadow` was dropped.

**Cause.** Only a dump's last statement was looked at, and only a table's name.

**Fix.** A `ROLLBACK` anywhere refuses a dump, as does a comment in which `sqlite3` reports an error. One of libSQL's tables is dropped only if it has libSQL's columns, and belongs to a vector index of that file.

**Test.** `a_dump_that_fails_anywhere_changes_nothing` and `a_users_table_with_the_name_of_one_of_libsqls_is_imported`.

**Cost.** A script that rolls back on purpose is refused. libSQL's table of settings stays if it is empty, or lists an index that has gone.
