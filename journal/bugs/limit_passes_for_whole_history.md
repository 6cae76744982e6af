# limit_passes_for_whole_history: a summary of a limited view replaced the whole session

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** With `limit` 4, `run_compaction` from a response erased the turns beyond the limit.

**Cause.** The check read the session through that same limit.

**Fix.** A response stands for the session only if the check's read hid nothing.

**Test.** `tests/repro/limit_passes_for_whole_history.py`.

**Cost.** Such a session needs `"compaction_mode": "input"`, in which the SDK replaces everything by design.
