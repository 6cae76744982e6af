# Whether earlier savers can go on with today's threads

**The problem.** The savers now store more than `f8073616` and `0629eded` did: `roost_defaults` in a JavaScript checkpoint, and new kinds of pending write. A review noted that no test has an earlier saver read those.

**The check.** It was made by hand on one node, and CI does not repeat it. In each language today's saver wrote 12 threads: six shapes, with a reducer and with a `DeltaChannel`.
The shapes were two `Command`s with updates, an addition after an `Overwrite`, a node's error, an edit, a subgraph, and a finished thread.
Each earlier saver read them and their histories, answered with another update, and began a new turn. Today's saver then read them again.

**The result.** No call failed. Both earlier savers read the same values, questions and number of checkpoints as today's, but for the defaults. What they went on to save differed only by their own bugs, which they show on threads of their own too:

| saver | what differed |
|---|---|
| both, in JavaScript | They ignore `roost_defaults`, and make a default anew. |
| both, in both languages | Their own addition after an `Overwrite` in the same step is dropped. |
| `f8073616`, in JavaScript | Its update erases the earlier ones of the same step. |

The check came before the two changes to a failure's notes in [stale_note_gives_old_results](bugs/stale_note_gives_old_results.md) and [same_answer_is_refused](bugs/same_answer_is_refused.md). Those change only the values of writes whose ids no earlier saver knows.
An earlier saver does not retract such a note, so the first of those bugs can still show if it makes the run that leaves none.
