# stall_times_out_error_handler: a stall times out a step whose node has an error handler

**Status:** open. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A Python node raised while its Roost node was paused for 2 s. With a `step_timeout` of 1 s, its handler of 50 ms ended in `TimeoutError`. `f8073616` does the same.

**Cause.** LangGraph waits for the error's save before it runs the handler, and saves count in the step timeout. It is one form of [nested_saves_count_in_timeout](nested_saves_count_in_timeout.md), and outlived the fix of that which [was undone](busy_step_never_times_out.md).

**Test.** None of its own. `test_a_stalled_save_does_not_count_in_a_steps_timeout` shows the cause, and is expected to fail.
