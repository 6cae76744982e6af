# console_hides_what_was_saved: a failed script did not say what stayed

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A script whose third statement failed showed only the error, though two statements had committed.

**Cause.** It went as one `sequence`, whose reply has no position.

**Fix.** The page splits it and sends a batch, so it can name the statement and say what stays. It also asks whether a transaction was left open, which older owners do not report.

**Test.** `a script that fails says where, and what stays`, in `tests/console`.

**Cost.** The page has a splitter of its own, since it cannot use the command's.
