# restore_in_run_cuts_delta: a restore took a run's write, and the run succeeded

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** The database was restored between two parallel nodes' saves. The run returned a `DeltaChannel` value that no read gave.

**Cause.** Saves looked for other runs' writes, and not for the absence of their own.

**Fix.** [One stamp](../one-stamp.md) is checked by every save of a run or an update. It counts saves, and a restore lowers the count.

**Test.** `tests/repro/restore_in_run_cuts_delta.py`. The table of cases, `clients/saver-cases.json`, tries the kind before each save, in both languages.

**Cost.** See the design's entry.
