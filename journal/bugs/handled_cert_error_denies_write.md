# handled_cert_error_denies_write: the caller's own certificate error made a write pass for unsent

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** The sync client was called in an `except` block for a certificate's error, and a reply was late. It raised `Rejected`, and the write had applied.

**Cause.** It searched the error's whole chain, which goes on into the exception that the caller is handling.

**Fix.** It searches only under an error of connecting, and stops at the caller's exception.

**Test.** `tests/repro/handled_cert_error_denies_write.py`.

**Cost.** None.
