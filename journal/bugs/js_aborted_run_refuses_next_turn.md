# js_aborted_run_refuses_next_turn: after an abort, the only worker's next turn got `Conflict`

**Status:** fixed. **Kind:** a needless refusal. **Found by** an independent tester.

**How it showed.** `invoke` rejected on its signal, and the next turn began at once. The aborted run saved after that turn's read.

**Cause.** LangChain rejects the caller as the signal fires, outside the loop that waits for the saves.

**Fix.** The next read of that thread in the process waits for the aborted run's saves under way, and that run may then begin no more. To wait for the run's end instead would hang behind a node that ignores its signal.

**Test.** "the turn after an aborted one is not refused", in `attempts.test.ts`.

**Cost.** None. A turn in another process can still meet those saves, as it can any rival's.
