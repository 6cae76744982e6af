# subgraph_memory_hidden: a refused LangGraph run hid what a subgraph remembered of an acknowledged one

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [two_workers](two_workers.md).

**How it showed.** A subgraph had `checkpointer=True`. A slow worker found its namespace empty, another worker finished a turn, and the slow one then saved its own start as the latest. Its run was refused only afterwards, at the root.

**Cause.** A subgraph's first save was never compared and swapped, because in a replay it starts afresh in a namespace that is not empty.

**Fix.** Outside a replay it expects the namespace empty. And each save of a running subgraph expects that nobody has moved the root on.

**Test.** `test_an_overtaken_run_hides_nothing_that_a_subgraph_remembers` lets a rival in after each request in turn. It fails without the fix.

**Cost.** One or two statements more in a subgraph's save. As at the root, what a refused run had saved before it was overtaken stays.

**What failed.** Checking the root for every save refused an `update_state` of a subgraph, with one worker, in 5 of 200 random histories (`test_a_subgraph_can_be_edited_after_its_parent_has_moved_on`).

**Attacked.** With [pending_writes_lost](pending_writes_lost.md).
