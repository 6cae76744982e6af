# busy_step_never_times_out: a step whose nodes kept calling tasks never timed out

**Status:** fixed, by undoing its cause. **Kind:** hang. **Found by** a tester of the third fix of [nested_saves_count_in_timeout](nested_saves_count_in_timeout.md), which caused it. It was never released.

**How it showed.** Eight nodes polled through a task, and a ninth hung. On a healthy fleet, a `step_timeout` of 1 s had not fired after 20 s. JavaScript's fired late.

**Cause.** The step's clock stood still while any task waited for any save, and ordinary waits overlap.

**Fix.** A step timeout goes by the wall clock again, in both savers. To leave out only the part of a wait beyond some bound was not built: on a slow fleet those parts overlap too.

**Test.** `test_so_does_one_whose_tasks_are_always_waiting_for_a_save`. JavaScript has none of its own.

**Cost.** A stall of the fleet can again time out a sound step. That raises an error and repeats nothing, so it is the lesser bug.
