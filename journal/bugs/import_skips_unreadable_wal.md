# import_skips_unreadable_wal: an import dropped the commits in a WAL file that it could not read

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** The operator could read a program's database but not its `-wal`. `roost import` exited 0 without the log's commits.

**Cause.** `log_beside` took any failure to read a log for its absence.

**Fix.** A log that is there and not empty counts, unless its start can be read and has been cleared. `export` asks the same function.

**Test.** `tests/repro/hard_link_hides_wal.py unreadable`.

**Cost.** A cleared journal that cannot be read is a reason to refuse too.
