# What became of the leads on the savers and the clients

These were known at `aa27ec44`, but had no row in the known issues. Each was looked at again on the code that has [leases and one row for a `Command`](one-row-for-a-command.md).

## Still there, and now fixed

[clear_after_compaction_removes_turn](bugs/clear_after_compaction_removes_turn.md), [js_late_commands_pass_for_one](bugs/js_late_commands_pass_for_one.md) and [js_large_integer_sent_as_real](bugs/js_large_integer_sent_as_real.md) had only been read. All three were real.

## Run again, and gone

A tester's script is not kept where an equal test is there.

| lead | what happens now | test |
|---|---|---|
| A new message while an approved tool runs loses that tool's result | The message gets `Conflict`, and the result is saved | `test_nothing_comes_between_an_approved_tool_and_its_result` |
| A "yes" reaches a changed question | `QUESTION_CHANGED` | `test_an_answer_does_not_reach_a_question_that_has_changed` |
| `ToolNode` runs an approved tool again | Each runs once | `test_each_call_of_a_tool_node_runs_once_and_only_if_it_is_approved` |
| A refused `Command` keeps its update | It saves nothing | `test_another_answer_saves_no_update` |
| A retried subgraph drops its answer | It takes it in 12 shapes in Python and 9 in JavaScript: saved, remembering or unsaved, with the error before, in or after the call. LangGraph's own savers ask again in 13. One that has a new thread each time takes it too | `test_a_question_in_a_retried_call_takes_its_answer` |
| In JavaScript a retried subgraph forgets | It remembers, with the error before, in or after the call. LangGraph's own saver lost a turn in all three | "a retry shifts no result" is the nearest |
| A burst fails in `AsyncClient`; its transactions starve each other | 20,000 calls and 1,500 transactions all succeed | `test_bursts.py` |
| The newest Agents SDK is refused | `openai-agents` 0.33.1, `langgraph` 1.3.7 and LangGraph.js 1.8.3 are the newest, and the tests run on them | `test_agents_sdk.py` |

Of Python's random graphs, seeds 80 and 85 of `differential.py` end as under LangGraph's own saver. In 1029 a new input goes to an earlier checkpoint. A subgraph then returns its input under ours, as in every other turn, and lacks it under LangGraph's.
That program also says "a read disagrees" of most seeds, which was not traced. It compares pending writes, where ours has rows of its own.

A JavaScript default that is a shared `Set`, or has a getter, still keeps its first turn's value. LangGraph's own saver does the same, and a default is part of the saved state, so that is no bug.

## Gone with their causes, and not run again

| lead | test |
|---|---|
| A `Command` counts twice after a death between its two saves | `test_an_answer_and_its_update_are_one_save` |
| A question that is saved in part wedges its answer | `test_a_plain_answer_sent_again_does_not_reach_a_question_that_only_a_task_has_saved` |
| A dead worker looks like one that waits | `test_a_killed_workers_thread_says_so_and_goes_on_with_its_answer` |
| A summed update of over 15 MiB fails every late `Command` | None. Updates are no longer summed |

## Not tried

- An answer that reaches an unshown question after an edit, and a replay that omits a neighbour's write: [an earlier try](one-row-for-a-command.md#the-leads) reproduced neither.
- Savers of two releases on one thread, and an earlier saver's answer that is replaced. Earlier savers take no lease, so the upgrade gives each thread to one release. [This](savers-across-releases.md) has what was run.
- The two random graphs that differed in JavaScript, whose generator is a tester's own.
