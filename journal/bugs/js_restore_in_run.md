# js_restore_in_run: a restore in a LangGraph.js run left its thread unreadable

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** After a restore to an earlier step, the run stored pieces on bases that were gone, and succeeded.

**Cause.** A writer accepted any stamp of its own, even an older one.

**Fix.** [One stamp](../one-stamp.md) is checked by every save of a run or an update. It counts saves, and a restore lowers the count.

**Test.** `tests/repro/js_restore_in_run.py`. The table of cases, `clients/saver-cases.json`, tries the kind before each save, in both languages.

**Cost.** One more statement in a save.
