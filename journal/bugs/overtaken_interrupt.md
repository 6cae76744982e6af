# overtaken_interrupt: a LangGraph run that ended in an interrupt was acknowledged though another had overtaken it

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [two_workers](two_workers.md).

**How it showed.** Two workers answered the first of a node's two interrupts. Both were shown the second question, and only the later answer was kept. A run was also told of an interrupt on a checkpoint that the thread had left behind.

**Cause.** Only the save of a checkpoint was [a compare-and-swap](two_workers.md). A run that ends in an interrupt stores pending writes, and no checkpoint after them.

**Fix.** The write of an interrupt expects that no later checkpoint has come since the run read or saved, and that the task's answers are those which it read. Otherwise it raises `Conflict`.

**Test.** `test_an_overtaken_run_is_refused_though_it_ends_in_an_interrupt_and_saves_no_checkpoint`, for each durability. It fails without the fix.

**Cost.** One or two statements more in the save of an interrupt.
