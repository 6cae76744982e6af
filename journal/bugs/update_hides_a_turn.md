# update_hides_a_turn: a LangGraph update of several steps, or a copy, hid another worker's turn

**Status:** fixed. **Kind:** lost data. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** A turn was acknowledged between two steps of a `bulk_update_state`, or after an `update_state` with `as_node="__copy__"` had read the thread. The update succeeded too, and the thread's state no longer had that turn.
It was found by letting each of four operations overtake each of eleven, after every request, in five kinds of graph. No other pair lost what it would not also lose in some serial order.

**Cause.** Each later step reads the one before back by its id, and a copy is saved under the parent of what was read. The saver took the first for a branch made on purpose, and the second for a checkpoint made by hand.

**Fix.** Importing `roost.langgraph` wraps `bulk_update_state` and its async twin, through which every update goes (`_update.py`). Within one call, each save is a compare-and-swap on what was latest at its first read, or on its own last save.

**Test.** `test_no_step_of_an_update_hides_a_turn_that_came_after_its_first_read`. All six cases fail without the fix.

**Cost.** Two more public methods of every graph are wrapped. No request more.

**What failed.** The ids that the saver hands out cannot carry this alone: an application passes the same ones back later, when it does mean to branch.

**Attacked.** An update with `as_node="__input__"` that had found its thread empty still hid a turn that came before its save. An update now also remembers that it read nothing
(`test_nor_does_an_input_to_a_thread_that_was_empty`, which failed). LangGraph's own tests of updates and time travel were run on this saver, as [for runs](subgraph_save_dropped.md), and found no new `Conflict`.
