# One stamp for a LangGraph thread

**Problem.** Independent testers broke "no run hides another's" in six ways. Python had eleven checks, chosen case by case. Most asked "is nothing later?", which a deleted or restored thread passes.
TypeScript had one stamp, but accepted its writer's older ones, and made a new writer at each read.

**Rule.** Each save leaves a new stamp, which begins with its writer's id, and adds one to a count. A save applies if the thread has the stamp that its writer knows, or one of the writer's own with a greater count.

| option | outcome |
|---|---|
| A check for each bug | Not built. The eleven had come about in that way. |
| A bare counter | Not built. After a deletion or a restore, a rival counts up to the same value. |
| The database's txid | Not built. A prune would change it. |
| An exact compare-and-swap, one save at a time | Not built. A step's writes and its checkpoint go in parallel, so each step would wait for two commits. |
| **An id and a count, with saves in parallel** | Chosen. Seven of Python's checks and its `writers` table went. |

- **Two saves under way.** A restore between them is not seen by the second. But both are then given the same count, and the writer raises `Conflict` on the second reply.
- **Later reads.** A subgraph that reads another's stamp dooms its run. Otherwise a rival's turn and then a deletion would leave a new thread as empty as it was first read.
- **What stays beside it.** A prune leaves no stamp, so that runs may go on. And a stamp cannot tell a run's own graphs apart. Where one run would change its own saved state, the error is now `Rejected`: `Conflict` invites a retry, which could never pass.
- **Stored threads.** TypeScript's tables are unchanged. A Python thread gets its new table with its next save. Until then its latest ids and their marks stand in, since "no stamp" would also describe a deleted thread.
- **Rolling upgrade.** Python workers of f8073616 leave no stamp. Two triggers change it for them, and new workers still leave the mark that old ones look for. With one worker of each release racing for an approval, the slower got `Conflict` and did not act, both ways round.

**Durability.** At first, nodes still ran ahead of their saves under `"async"` and `"exit"`, as the caller seemed to ask. [They now wait](bugs/chosen_durability_runs_ahead.md).

## Cost

Python, median of nine turns, three nodes of `roost dev --latency cloud`, on a very busy machine. The number of requests is the same.

| graph of the table | f8073616 | now |
|---|---|---|
| chain | 451 ms | 486 ms |
| tasks | 463 ms | 430 ms |
| parallel | 737 ms | 791 ms |

## The table of cases

`clients/saver-cases.json` began with nine shapes, four durabilities and seven events. Each event comes before each save in turn. A subclass makes the saves go one at a time, so no verdict depends on a race.

One shape was first written with a finished turn before the disturbed one, and failed. If a worker dies just before the first save of a subgraph that has `checkpointer=True`, `invoke(None)` tells that subgraph to resume.
It then gives the result of its previous turn, and runs nothing. That [has been fixed](bugs/subgraph_gives_previous_result.md), and the shape is back.
