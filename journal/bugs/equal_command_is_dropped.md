# equal_command_is_dropped: a `Command` was dropped if an equal one had succeeded in its step

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the savers' fixes.

**How it showed.** In Python, updates of off, on and off left "on", on a finished thread or when the caller closed the stream at a question. No release had it.

**Cause.** The first fix of [second_update_in_python](second_update_in_python.md) noted a run's stop only at an interrupt. After any other stop, an equal `Command` passed for a repeat.

**Fix.** A run that ends with no step to take, or whose stream is closed, notes its stop too.

**Test.** `test_equal_commands_to_a_finished_thread_all_count` and `test_so_do_those_whose_stream_is_closed_at_a_question`.
