# stall_times_out_error_handler: a stall times out a step whose node has an error handler

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A Python node raised while its Roost node was paused for 2 s. With a `step_timeout` of 1 s, its handler of 50 ms ended in `TimeoutError`. `f8073616` does the same.

**Cause.** LangGraph waits for the error's save before it runs the handler, and saves count in the step timeout. It is one form of [nested_saves_count_in_timeout](nested_saves_count_in_timeout.md), and outlived the fix of that which [was undone](busy_step_never_times_out.md).

**Fix.** The fourth fix of that bug covers every save of the step.

**Test.** `test_nor_does_the_save_of_an_error_before_its_handler`.
