# bytearray_fails_run: a `bytearray` in the state failed every run

**Status:** fixed. **Kind:** broken promise (D92). **Found by** an independent tester.

**How it showed.** The save raised `TypeError`.

**Cause.** The serializer returns a `bytearray` as it is, and the client takes only `bytes`.

**Fix.** It is converted.

**Test.** `tests/repro/bytearray_fails_run.py`.

**Cost.** None.
