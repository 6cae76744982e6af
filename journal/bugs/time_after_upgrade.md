# time_after_upgrade: just after an upgrade, a time could name a later state

**Status:** fixed. **Kind:** wrong answer. **Found by** `tests/promises/past.py --seed 304 --older`, and by an independent tester.

**How it showed.** Seconds after `roost upgrade`, `export --at` gave rows that were written after that time.

**Cause.** A commit of format 3 has no stamp. It was taken to be 5 s old, so any time in the last 5 s named it.

**Fix.** All that is known of such a commit is that it has been made by now. Every earlier time gets `HISTORY_EXPIRED`, and its `txid` still works.

**Test.** The script of this name.

**Cost.** None.
