# console_applies_twice: a double click ran a write twice

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Two clicks on Run, or a held Ctrl+Enter, inserted several rows. On Fork, advice to delete the fork replaced its success.

**Cause.** The button was disabled only while its request ran, which can be less than the gap between two clicks.

**Fix.** A key's repeats are ignored. So is a submission within 700 ms of the last, unless the form has been edited since.

**Test.** `a double click or a held key makes one change`, in `tests/console`.

**Cost.** To run the same SQL again, one must pause for that long.
