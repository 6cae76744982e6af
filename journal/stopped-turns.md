# What judges a saver on a turn that is stopped

**The problem.** Two of a tester's random Python graphs gave other results under `292aa148` than under `76f49bab`. In its seed 85 an unsaved subgraph dropped an answer, and in seed 80 a resume ran no node.
The generator was not kept, so neither could be played again.

**First try: compare three savers call by call.** New generators played 1,610 histories of seven calls on `76f49bab`, `0629eded` and LangGraph's `InMemorySaver`.
They had nested, remembering and unsaved subgraphs, subgraphs with a new thread each time, tasks, breakpoints, errors, second inputs, and answers with a `checkpoint_id`. The two releases differed in 30, of four kinds:

| what `0629eded` does | what `76f49bab` did | which is right |
|---|---|---|
| A subgraph that begins afresh asks its first question again, and drops the answer to its second | Gave that answer to the first question | The later |
| Such a subgraph takes the answer that was given to its question, after an error too | Dropped it | The later |
| A second task's call of a remembering subgraph begins, and can stop at its own breakpoint with no node run | Returned the first call's result | The later |
| An answer at a breakpoint goes to one question | Gave it to the next as well | The later |

The first and the third look like seeds 85 and 80, but that is a guess from their descriptions. LangGraph's own saver differed in 183, and is no judge: it gives an old answer to a new question, and an old result to a new call.

**What was kept: compare with a turn that nothing stops.** Each answer is a function of its question, and each result includes all that came before. A turn with questions, breakpoints and errors, after an abandoned one, must end as the same graph does in memory with none of those.

| saver | turns that ended wrongly, or never |
|---|---|
| LangGraph's `InMemorySaver` | 44 of 100 |
| `76f49bab`, Python | 17 of 100 |
| `0629eded`, Python | 0 of 600 |
| LangGraph.js, with the fix of [update_saved_after_its_reducer](bugs/update_saved_after_its_reducer.md) | 0 of 60 |

CI plays the first seeds of `test_langgraph_random.py` and `random.test.ts`. Their nodes are sequential, Python's calls are synchronous, and only Python has unsaved subgraphs.
