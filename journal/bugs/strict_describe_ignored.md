# strict_describe_ignored: `Roost-Read` was ignored on a description

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** An owner that was cut off from the bucket answered a strict `GET /db/NAME` at once. A misspelt value was accepted.

**Cause.** Only SQL carried the header to the owner.

**Fix.** The header is read for every route, and every call carries its [mode](../witnessed-reads.md). Routes on which it can mean nothing refuse it.

**Test.** `tests/repro/strict_describe_ignored.py`.

**Cost.** None beyond that of the new default.
