# shell_fails_open_read: a piped script that only read exited 1

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `BEGIN; SELECT 1;` failed in `roost shell`, and not in `roost sql`.

**Cause.** The shell went only by whether a transaction was open.

**Fix.** It passes if all its statements since the `BEGIN` gave rows and changed none.

**Test.** `tests/repro/shell_fails_open_read.py`.

**Cost.** None.
