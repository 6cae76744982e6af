# An independent tester of wills, the upgrade and the savers' edits

The tester wrote none of the code. It took the promises from the README, the manual, the clients' READMEs and [the list](../tests/promises/PROMISES.md), and aimed at where the newest parts meet.
The nodes were those of `d553fb23` in all runs but one, on six shared cores. **No node lost a commit or gave a wrong answer.** The savers gave the wrong answers that are listed below.

## What was held against the record

- Acknowledged changes survive, reads are fresh, and an epoch has one owner, also when a fork, a restore, an import, a deletion or a backup races an inheritance.
- A fence holds until the next grant or replacement. A timer or a dead run comes due, never early, with one fence. The feed and a tail miss nothing, and show only what is durable.
- Default readers see nothing of a provisional step.
- An answer goes only to the question that was shown, a result only to its call, and an update counts once.

| run | operations | faults | outcome |
|---|---|---|---|
| `heirs/run.py`, five nodes with partitions, seed 6801 | 28,622 changes, 3,538 inheritances | 14 | held |
| the same from `aa27ec44`, three nodes, seed 6802 | 11,884 changes, 764 inheritances | a roll, the upgrade and 8 more | held |
| the same on a slow bucket that loses replies, four nodes, seed 6804 | 20,103 changes, 2,087 inheritances | 13 | held |
| the same with chains of failovers, on a later build of that day, seed 6806 | 9,830 changes, 1,283 inheritances | 7 | held |
| `check.py --older --upgrade`, seed 6805 | 217,838 requests | 29 | all 90 checks held |
| `steps.py`, seed 6803 | 59,938 answers | 15 | held |
| Changes of seven kinds just after the first cursor of an upgrade, 7 runs | 662 acknowledged | one node or all killed and wiped; the command killed; a node that cannot read `fleet` | the feed and the timers missed none |
| Ways to write a timer, or to end a fence | 97 cases | none | two leads, below |
| [`probes/answers.py`](../tests/promises/probes/answers.py), as it grew | 1,400 threads in Python, 3,450 in JavaScript | edits, replays, repeats and errors | three finds, all in JavaScript |

**Lies.** The judge of heirs caught all 31. `answers.py` catches LangGraph's own saver, in 20 of 40 threads in Python, and in JavaScript too.
`check.py` caught 94 of 95. It missed the lie for `stalls_seal_nobody`, which is always told in the long stall. By reading, that stall came too soon after the fleet's restart to be judged.

## Finds

Each has a script and a control. The tester ran the scripts again after the fixes.

| bug | |
|---|---|
| [unlike_values_pass_for_equal](bugs/unlike_values_pass_for_equal.md), with a script for each language | fixed |
| [unlike_messages_pass_for_equal](bugs/unlike_messages_pass_for_equal.md), which that fix left | fixed |
| [edit_drops_dead_run](bugs/edit_drops_dead_run.md) | fixed |
| [none_answer_hides_question](bugs/none_answer_hides_question.md) | fixed |
| [js_replayed_edit_pays_twice](bugs/js_replayed_edit_pays_twice.md) | fixed |
| [js_edit_gives_yes_to_refused_subgraph](bugs/js_edit_gives_yes_to_refused_subgraph.md) | fixed |
| The same with a subgraph that was edited too, which that fix left | fixed |

## Leads with no script

Five have since been given one: [the order of a mapping](bugs/mapping_order_passes_for_equal.md), [a state that is changed in place](bugs/changed_state_gets_old_result.md), [`CALL_CHANGED`](bugs/call_changed_outlasts_edit.md), [the plain answer](bugs/only_question_needs_its_id.md) and [the timer's fence](bugs/fence_outlasts_table_swap.md).

- Two questions pass for equal if they differ only in the order of a mapping. A message's id and an error's own fields [now have a script](bugs/ids_and_errors_pass_for_equal.md).
- A node that changes its own state in place and passes it to a task gets the result of the earlier state. The manual says that the state does not count.
- `CALL_CHANGED` inside a subgraph that remembers outlasts any edit of the root, though its message advises an edit. An edit of the subgraph ended it once.
- In JavaScript, a subgraph that remembers can never be answered inside one that is not saved. LangGraph's own saver has that fault too.
- In Python, a plain answer to the only question shown raises LangGraph's "multiple pending interrupts" if a neighbour has had its answer and failed.
- A timer's fence outlasts a transaction that writes the same row while the table has another name, or puts an equal table in its place.
- With its client's retries, a write waited 30 s in a split three ways, 22 s when a split met a restart, and 21 s when every node drained at once. The judge of heirs does not judge waits.

## Not run

The savers among nodes' faults, with `ToolNode`s or async Python, or on threads of the last release. Restores by time, and a rename as such, against an inheritance. Large databases, wrong clocks and real stores.
One run of 900 Python threads ran out of time, and gave no result. The upgrade's probe and the 97 cases were not kept.
