# hard_link_hides_wal: an import by a hard link dropped the commits in a WAL file

**Status:** guarded; the last section says how. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `roost import` and Python's `import_file` took a hard link to an open database in WAL mode, without its latest commits.

**Cause.** Both look for the log beside the name that they are given, and SQLite keeps it beside the name that it opened.

**Fix.** Both refuse a file in WAL mode that has several links, since nothing leads from one link to the others.
Both also refuse a file in WAL mode that another process has locked, unless a `-wal` is beside it. That finds a file in use that alone is mounted elsewhere. Python does so only on Linux.

**Test.** `test_a_file_with_a_log_beside_it_is_neither_sent_nor_replaced`, `test_a_file_that_is_open_under_another_name_is_not_sent`, and the script of this name.

**Cost.** Such a file is refused even if it is closed. A copy of it is taken.

**What is left.** A log is not found if the file alone was copied, or is mounted after its program has crashed. Nor is a rollback journal beside another link.
SQLite writes nothing into a database to say that it has a log, and a copy or a crash leaves no lock. So in the first two cases the file has just the bytes that it would have if those commits had never been made, and the program had closed it.
In the third only the count of links shows, which a sound file from a package manager's cache has too. No check can refuse these and take their sound twins. The script's `copied` case is expected to fail.

## The guard, and the proof for the rest

An import refuses on each piece of evidence that exists: a log beside the file, a second link to a file in WAL mode, a lock on such a file with no log beside it, and now a writer's lock in any mode. The last finds a program that is in a transaction under another name, whose file may hold uncommitted pages.
After it has imported a file in WAL mode, `roost import` says that a lone copy would lack the latest commits. `tests/repro/dump_beside_sound_index.py` and `test_a_file_that_is_open_under_another_name_is_not_sent` test the new refusal.

**Proof.** Take a file in WAL mode just after a checkpoint. In one history its program closes it, and the user copies it. In another the program commits to the `-wal`, and the user copies the file alone.
A commit in WAL mode writes nothing to the file, so the two copies have the same bytes, and each has one link, no lock and no neighbour. An import must treat them alike, and the first is the usual state of a closed database.
So the script's `copied` case stays an expected failure.

A file in rollback mode whose program crashed in a transaction, and which is then given without its journal, has no lock either. The node's integrity check refuses it if its pages disagree. If they agree, it has the bytes of a database in which those pages were committed.
