# js_shared_signal_keeps_runs: a long-lived `AbortSignal` kept every finished run in memory

**Status:** fixed. **Kind:** other. **Found by** an independent tester.

**How it showed.** A worker passed its shutdown signal to each run. Sixty runs of 1 MB left 65 MB.

**Cause.** The fix of [js_aborted_run_refuses_next_turn](js_aborted_run_refuses_next_turn.md) added a listener that held the run, and never removed it.

**Fix.** A run's end removes it. Those runs now leave 5 MB, as they did before.

**Test.** `attempts.test.ts`.

**Cost.** None.
