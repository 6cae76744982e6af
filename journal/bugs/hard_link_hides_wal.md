# hard_link_hides_wal: an import by a hard link dropped the commits in a WAL file

**Status:** fixed in part. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `roost import` and Python's `import_file` took a hard link to an open database in WAL mode, without its latest commits.

**Cause.** Both look for the log beside the name that they are given, and SQLite keeps it beside the name that it opened.

**Fix.** Both refuse a file in WAL mode that has several links, since nothing leads from one link to the others.

**Test.** `test_a_file_with_a_log_beside_it_is_neither_sent_nor_replaced`.

**Cost.** Such a file is refused even if it is closed. A copy of it is taken.

**Limits.** A log is not found either if the file alone is mounted or copied elsewhere, nor is a rollback journal beside another link.
