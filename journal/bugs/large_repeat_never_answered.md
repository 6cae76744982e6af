# large_repeat_never_answered: the repeat of a very large request got 504 every time

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** A batch of 14 MiB got 200 on a node of 1,536 MB. Each repeat spun for 20 s.

**Cause.** The first copy could pass its database's share of memory, being alone. The room for a repeat's reply was asked for without that exception.

**Fix.** It is charged beside the request's body, by the rule of the first copy. A block that is too large even so takes the one place for oversized work.

**Test.** `tests/repro/large_repeat_never_answered.py`.

**Cost.** None.
