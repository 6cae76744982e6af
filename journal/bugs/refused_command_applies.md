# refused_command_applies: a LangGraph `Command` that raised `Conflict` was applied, and answered another question

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the clients and connectors.

**How it showed.** A node asked "look?" and then "delete?". Two workers answered the first at once. The slower raised `Conflict`, but its answer was stored, and the next run gave that to "delete?".
Of 200 pairs of operations in which one overtook the other before its first save, 42 left something of the one that was refused.

**Cause.** A run that stops at an interrupt saves no checkpoint, only writes. The other run's input is a write too, which was checked against nothing. It was refused only by a later request.

**Fix.** Each save that rests on a checkpoint that was read is a compare-and-swap on a mark in that checkpoint's row, and a subgraph's on the root's too. So of two runs from one read, the first to save wins, and the other saves nothing.

**Test.** `test_a_command_that_is_overtaken_before_it_has_saved_leaves_nothing`, in `clients/python/tests/test_langgraph_rivals.py`; five of its six cases fail without the fix.
All 200 pairs now end in a `Conflict` that leaves nothing, under each of the three durabilities.

**Cost.** Three more statements in such a save, and no request more. Twenty of those pairs used to succeed both, and now the second is refused. A client from before this leaves no marks.

**What failed.** Checking only the writes left two pairs, in which a subgraph's checkpoint was saved beside the write that was refused.
The attack on the fix then found that a run left no mark on a checkpoint that it had made itself. It does now: `test_nor_does_a_command_that_is_overtaken_by_the_run_that_made_its_checkpoint`.

**Limits.** A run is many saves. If it is overtaken after one, that one stays, as it does when a node raises or a worker dies. The package's README now says so where it speaks of failures.
