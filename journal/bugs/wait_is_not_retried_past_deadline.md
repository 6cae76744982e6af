# wait_is_not_retried_past_deadline: with a short deadline, a wait fails at one node's restart

**Status:** open. **Kind:** broken promise (D116). **Found by** an independent tester.

**How it shows.** A client has a deadline of 5 s, and has waited for a change for 7. Its node drains, and the wait raises `NotExecuted` without trying another. Both clients do that.

**Cause.** The time that a call has rightly waited counts against the deadline for its retries.

**What would mend it.** The iterators ask once more with a whole deadline, and this wait can share their code.

**Test.** `tests/repro/wait_is_not_retried_past_deadline.py` is expected to fail.
