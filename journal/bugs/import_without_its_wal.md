# import_without_its_wal: an import of a file that is open in WAL mode leaves out its latest commits

**Status:** open for `PUT` and the TypeScript client, which are given bytes and no path. **Kind:** lost data (the source file keeps it). **Found by** a reader of the documents.

**How it showed.** The import succeeded, without the rows that were only in the file's `-wal`.

**Why the bytes cannot tell.** A commit in WAL mode does not touch the main file. So a file that was closed, opened again and written to has the very bytes of the closed one, which is a right thing to import.

**Options.** Refusing every file whose header says WAL would end the loss. It would also refuse every cleanly closed database of a program that uses WAL mode, which the manual says can be imported. A client that takes a path can look for the `-wal`,
as Python's does; that would be a new call in TypeScript, and would not help its present callers. Neither was built.

**Test.** `test_a_file_whose_commits_are_in_its_wal_is_refused_or_imported_whole` is expected to fail.
