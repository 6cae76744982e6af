# anyio_cancel_leaves_save: a run that anyio cancelled did not wait for its saves

**Status:** fixed. **Kind:** a broken promise. **Found by** an independent tester.

**How it showed.** A cancel scope around `ainvoke` fired during a save. The run returned at once, and the thread changed a second later.

**Cause.** anyio cancels again at every await, and a second cancellation ends the wait.

**Fix.** The wait is shielded from anyio's scopes. A second `Task.cancel` still ends it.

**Test.** `test_so_does_one_whose_anyio_scope_is_cancelled`.

**Cost.** The package names `anyio`, which `httpx` already brought.
