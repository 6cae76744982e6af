# Where the savers differ from LangGraph's own

A tester ran random graphs under both savers at `05a408a2`, and some seeds differed. To find each cause, they were run again with one guard switched off.

| seeds | cause |
|---|---|
| Python: 74, 129, 141, 2119, 4017 | Ours keeps an answer by id, which LangGraph forgets under `"exit"`. They agree with that guard off. |
| Python: 1012, 1073 | They differ only in some runs. Parallel nodes race for one plain answer. |
| JavaScript: 4016 | Under `MemorySaver`, another branch's write leaks into a `DeltaChannel`. Ours agrees with the plain channel beside it. |
| JavaScript: 90, 3004, 4007 | They no longer differ, and were not traced further. Each has a node that throws beside one that is still at work. |

New seeds on the later savers found [refused_answer_is_kept](bugs/refused_answer_is_kept.md). It was nearly hidden among the intended differences, where LangGraph gives one answer to several questions.
After its fix, and with the guards of `questions` and `resuming` off, 3 of about 640 seeds differed: one such race, and two such leaks.

One fault of LangGraph's is still shared. In Python, if two `Command`s to one step set the same field and it has no reducer, the second run raises `InvalidUpdateError`, and then so does `get_state`.
