# second_update_in_python: a `Command` that was sent again counted twice, or made its thread unreadable

**Status:** fixed. **Kind:** wrong answer. **Found by** a developer, trying a JavaScript bug in Python.

**How it showed.** A node raised after an answer that had an update, and the same `Command` was sent again. A list got its item twice. For a field with no reducer, the run and then `get_state` raised `InvalidUpdateError`.
In both languages, an update that its reducer refused was saved all the same, and failed every later read.

**Cause.** LangGraph appends the updates of all a step's `Command`s to one list, and saves it before the channels have taken it.

**Fix.** `_commands.py` merges the list. A whole value replaces the earlier ones of its channel. An addition is stored with a digest of its `Command` and its questions, and is not added again.
The list is saved only once the channels have taken it, in TypeScript too.

JavaScript's rule, that any update to the same questions is a repeat, would have erased distinct updates: see [js_breakpoint_update_erased](js_breakpoint_update_erased.md).

**Test.** `test_langgraph_commands.py`.

**Cost.** One small row for each update, on a channel that LangGraph and earlier releases pass over. A repeat must be equal: one with a new timestamp, or a new id of your own making, counts again. A `Command` to an earlier checkpoint is not merged.

**Attacked.** A tester found three faults in this fix, which were never released. Each now has a test.

- equal_command_is_dropped: a run that ended with no step to take, or whose stream was closed, noted no stop. An equal `Command` then passed for a repeat. Both now count.
- A repeat kept its first place, before a different `Command` that had come between. It now goes last.
- update_saved_after_its_reducer, in both languages: a reducer that works in place changed the update before it was saved. A copy is now taken first. JavaScript also [serializes it first](update_saved_after_its_reducer.md).
