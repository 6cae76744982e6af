# pending_writes_lost: a LangGraph run's acknowledged answer or update was lost to another worker's

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [two_workers](two_workers.md).

**How it showed.** In three ways, under each durability. Two workers answered one of two parallel interrupts, or each sent a `Command(update=...)`: both were shown their own value, and only the first was stored.
A run saved its next checkpoint without an update that had been acknowledged since its read. And an update was stored with a checkpoint that another run had left behind.
Also, a run whose thread had been deleted was told of its interrupt, and wrote its task's results into the deleted thread.

**Cause.** A run can end with nothing but pending writes. Only checkpoints and [interrupts](overtaken_interrupt.md) were compared and swapped.

**Fix.** Each save of a run expects that no other run has added results that it has not read: to its task, or for a checkpoint to any task of the parent.
Results for a checkpoint that was read expect that no other run has moved the thread on. All writes expect that their checkpoint, or a later one, is there, if the saver has read or saved it.

**Test.** `test_of_two_runs_that_stop_at_the_same_interrupt_none_loses_a_result_that_it_showed`, `test_an_update_that_saves_no_checkpoint_is_not_hidden_by_a_run_that_has_not_seen_it`
and `test_a_run_whose_thread_is_deleted_is_refused_though_it_ends_in_an_interrupt`. Each fails without the fix.

**Cost.** Up to three statements more in a save, and no request more. Two runs that race can now both be refused. A saver remembers the ids of its last 16,384 checkpoints, and does not notice the deletion of an older one until its run's next checkpoint.

**What failed.** The first fix looked only at the task's own results. Random graphs, with a second worker let in after a random request of the first, then lost an update in 12 of 400 histories.
A write cannot simply expect its checkpoint, or expect it to be the latest: LangGraph saves in the background, so it may come before that checkpoint or after the next.

**Attacked.** One worker played 878 random histories of eight steps here and on `InMemorySaver`: nested subgraphs, the functional API, `Send`, parallel interrupts, retries, edits, forks and time travel, under each durability.
The only `Conflict` was the documented one, for parallel calls of a subgraph that has `checkpointer=True`. Of 445 histories with no failing node, 5 differed, and each of those differs from run to run in memory too.
Of the rest, whose nodes may fail at every other call and so race with their neighbours, 14 differed. Then a second worker was let in between two requests, 522 times. That found [subgraph_save_dropped](subgraph_save_dropped.md).

**Those differences, traced.** They are LangGraph's own. When a node fails, a neighbour's result is stored only if it came before the run's executor shut down, and a slower saver changes who is first.
That harness was not kept, so `clients/python/tests/differential.py` was written in its likeness, with more failing nodes. Of 900 histories with synchronous `invoke`, 124 differed from `InMemorySaver`.
In all 124, that saver also differed from itself when its calls were delayed by up to 20 ms. All 900 were then played with each call given to both savers in one order, and every read agreed. None met a `Conflict`.
