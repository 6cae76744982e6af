# import_without_its_wal: an import of a file that is open in WAL mode leaves out its latest commits

**Status:** fixed. **Kind:** lost data (the source file keeps it). **Found by** a reader of the documents.

**How it showed.** The import succeeded, without the rows that were only in the file's `-wal`.

**Why the bytes cannot tell.** A commit in WAL mode does not touch the main file. So a file that was closed, opened again and written to has the very bytes of the closed one, which is a right thing to import.

**Fix.** So a node refuses every file whose header says WAL, and names the ways out. `roost import` and the Python client are given a path, and look for the log.
Having found none, they send the header as that of an ordinary file. That needs nothing new in the protocol, so they work with earlier nodes too.

**Test.** `test_a_file_whose_commits_are_in_its_wal_is_refused_or_imported_whole`, and `a_bad_file_or_a_bad_fork_changes_and_creates_nothing` in the fleet's tests.

**Cost.** A cleanly closed file in WAL mode is refused too, if it comes by `PUT`, from the TypeScript client, or from an earlier release's command or Python client. It needs `PRAGMA journal_mode = DELETE` first.
