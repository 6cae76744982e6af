# slow_pipe_keeps_returns: a script from a slow pipe kept its carriage returns

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** With CRLF it stored other values than from a file. With CR and a leading comment it ran nothing, and exited 0.

**Cause.** Line ends were converted only in a script that had arrived whole.

**Fix.** The script's first lines say how its lines end, and nothing runs until they have.

**Test.** `tests/repro/slow_pipe_keeps_returns.py`.

**Cost.** A slow script that begins with CRLF and goes on with LF has CRLF converted throughout.
