# joined_retry_hangs: a repeat that waited for its first copy got 504 in place of a refusal

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** A retry whose first copy got a quota's 403 hung for 20 s. So did a `ROLLBACK` behind a slow statement.

**Cause.** After 1 s behind the key's holder, the owner answered "unknown". The router then doubted that term until it was fenced, which a living term never is.

**Fix.** The router keeps two kinds of doubt apart. That from a busy key ends with any final refusal from the same term. It still bars 429 and 503, since the first copy may commit. The answer is known by its words, so this works with owners of earlier releases too.

**Test.** `tests/repro/joined_retry_hangs.py`, and `a_repeat_that_has_waited_long_for_its_first_copy_is_told_that_copys_refusal` in the simulator.

**Cost.** None.

**What is left.** A refusal that follows a call lost on the way to a living owner still comes as 504, at the deadline.
