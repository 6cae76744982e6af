# js_replayed_edit_pays_twice: a resume that names an edit's checkpoint pays again on the old "yes"

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In JavaScript an edited step is approved, pays in a task, and then fails or asks again. `invoke(null, config)` with that checkpoint's id, as `updateState` and `getState` return it, pays a second time and asks nothing.
LangGraph's own saver and the Python saver ask again. With no edit, the task's result is reused.

**Cause.** LangGraph replays an edit in place. So the step's tasks run again, but its rows still have their answers. Python makes a branch in that case, in `branch_for_replay`.

**Fix.** JavaScript makes that branch too, in `branchForReplay`, so the question is asked again.

**Test.** `tests/repro/js_replayed_edit_pays_twice.py`. The control makes no edit.
