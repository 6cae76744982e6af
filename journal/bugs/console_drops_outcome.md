# console_drops_outcome: leaving the page lost the outcome of a change

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** After a visit to Fleet, a slow write or restore showed nothing, and Run was disabled for no visible reason.

**Cause.** Opening a database emptied the outcomes, and disowned those to come.

**Fix.** Each database's latest outcome, or that it is still running, is kept and shown whenever it is opened.

**Test.** `the outcome of a change is there for someone who has been away`, in `tests/console`.

**Cost.** None. Reloading the page still forgets them.
