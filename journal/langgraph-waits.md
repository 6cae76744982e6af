# Making a LangGraph run wait for its saves

**Problem.** By default LangGraph starts a step while the last is still being saved. With a save that fails after 30 ms, a tool ran on a plan that was
never stored. Of two workers that answered one interrupt, both ran the tool, and only then did one get `Conflict`.

## Options

Only the last was built. The others were ruled out by reading LangGraph 1.3.6.

| option | why not |
|---|---|
| Pass `durability="sync"` from our wrapper of `stream` | It waits only for the checkpoint after each step. An entrypoint still starts before its input is saved, a resumed node before its `Command`, and a `@task` before the result of the last. |
| A callback handler that holds each node, which is a public interface | It cannot know that a save has been submitted, since the saver hears of one only when a background thread reaches it. It would have to predict the saves, and hang if wrong. |
| Wrap a subclass's `aput` in `__init_subclass__` | It mends only [closed_events_drop_saves](bugs/closed_events_drop_saves.md), and not for a saver that wraps ours. |
| Make each `@task` call wait for all earlier saves | A fan-out of quick tasks would go one at a time, and code that follows `.result()` would still act on an unsaved value. |
| **Subclass LangGraph's two private loops** | Chosen. The loop sees each save as it is submitted, and has one method that precedes every node, task and error handler. |

- **A claim.** `invoke(None)` and an answer by interrupt id save nothing before their node. The loop then sends an empty write, which is the same compare-and-swap as any first write.
- **A `@task` saves its result itself** before its future resolves, and LangGraph's own save of it is skipped.
- **Saves have their own threads.** In LangGraph's executor, tasks that wait for a save could hold every slot under `max_concurrency`.

## Cost

Median of nine runs, three nodes of `roost dev --latency cloud`, on a busy machine.

| | before | now | now, with `durability="async"` |
|---|---|---|---|
| a turn with one tool call, whose nodes take no time | 579 ms | 576 ms | 565 ms |
| five `@task`s in a row | 211 ms | 815 ms | 251 ms |
| twenty `@task`s at once, on eight cores | 251 ms | 504 ms | 262 ms |

Checkpoints were always saved one after another, so the first row does not change. A slow node used to hide a save, and no longer does.

## Private interfaces

Seven methods were wrapped, and generators' frames were read. Now two classes are swapped for subclasses, five public methods are wrapped, and no frame is read.
Two of the five are `bulk_update_state` and its async twin, whose reads a saver cannot tell from `get_state`'s. Three belong to deprecated streams whose close drops errors.
The subclasses rest on more private names than the wrappers did, so the extra and the import accept only releases on which the tests have run: 1.3.1 to 1.3.7.

## What a tester found

- LangGraph stores an answer by interrupt id only with its node's result, so a tool could run on an approval of which a death left no record.
  Among the task's own answers, a repeat of it would answer the node's next question, and one that is not valid would stay for ever. So `_answers.py` keeps it beside them. That write is also the claim.
- A `@task`'s result from a cache reached its caller before its save. The loop now waits for it too.
- 22 programs with subgraphs, parallel questions, tasks, retries and time travel gave the same results as with `InMemorySaver`, sync and async, and again while a node was killed.

## Left open

- LangGraph.js had only a callback, and so gave an `entrypoint` a task's result before its save. It now [waits in its loop too](langgraph-js-loop.md).
- A worker that resumes *after* another's claim takes the thread over, and both may run the tool. Nothing tells a slow worker from a dead one. A lease would delay every recovery, and still not stop a paused worker.
