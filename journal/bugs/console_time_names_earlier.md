# console_time_names_earlier: a transaction's time named the one before

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A fork at the time that History showed lacked that transaction, and the oldest time was refused.

**Cause.** Times were cut to whole seconds.

**Fix.** They are shown and taken to the millisecond, rounded up, and one that is shown is sent as its txid. The outcome names the state, and a refusal gives its times in the browser's zone too.

**Test.** `the time that is shown for a transaction names that transaction`, in `tests/console`.

**Cost.** None.
