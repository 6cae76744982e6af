# token_error_hides_write: a failing token function hid a write that had applied

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** The function failed when it was asked again for a retry, and its error became the call's.

**Cause.** The retry loop let it out, whatever was in doubt.

**Fix.** In both clients such a retry goes with the last token. In Python, a file that cannot be read for a retry likewise leaves the outcome unknown; that form has no test.

**Test.** `tests/repro/token_error_hides_write.py`.

**Cost.** None.
