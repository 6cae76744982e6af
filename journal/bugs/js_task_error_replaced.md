# js_task_error_replaced: a task's error reached its caller as an abort

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** An `entrypoint` that caught its task's error got "This operation was aborted". The wait for a task's save had brought this.

**Cause.** A task's error aborts the step's signal, which the guard checked after every outcome.

**Fix.** It checks the signal only before it hands a result over.

**Test.** The script of this name.

**Cost.** None.
