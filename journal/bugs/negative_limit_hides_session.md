# negative_limit_hides_session: a limit of -1 hid the whole session

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** The model got no history, and a compaction then replaced it by a summary of one turn.

**Cause.** A negative limit was taken for 0. To the SDK's own session it is none.

**Fix.** It is none.

**Test.** `tests/repro/negative_limit_hides_session.py`.

**Cost.** None.
