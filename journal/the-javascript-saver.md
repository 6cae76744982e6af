# Commands, calls and the lease in LangGraph.js

The TypeScript saver follows [the design of both savers](one-row-for-a-command.md). This records where LangGraph.js made it differ, and three smaller decisions of the same package.

## Where it differs

| | Python | TypeScript | why |
|---|---|---|---|
| A plain answer to several open questions | refused by LangGraph | answers them all | LangGraph.js does so, unless it is strict |
| A `Command` with no answer | stays at its checkpoint | is revised in, and LangGraph then makes a new checkpoint | So its repeat is found by going back to that checkpoint's parent, until the run has ended, paused or been answered |
| A subgraph that is never saved | `asked-at` rows | its questions get ids that are the same in every run | The saver sees each `GraphInterrupt` before it is stored |
| An edited subgraph | the reach `"edited"` | a new answer is bound to the edited question before its task starts | No node then acts on a binding that is not durable. A repeat of an old answer is not bound |
| A `Send` | joins those of earlier Commands | joins all that are due | A `Send` is named by its index, so one that replaced another would get its results |
| Updates of an earlier release | taken in by the next revision | revised in at the first read of a run or an edit | Nothing after that read knows of them |

Answers reach `interrupt` through a getter on the task's scratchpad. It gives a copy each time, so the answers that LangGraph saves with a task are never ones that the node has changed.

## What went wrong on the way

- An answer with no question first reached every later step of a subgraph. A "go" for a breakpoint could then have approved a payment. A comparison with `MemorySaver` caught it, and the reach now ends with each graph's first step.
- A task whose arguments had changed was first given its old result if a `Command` had updated the step. That gives one payee's receipt to another. Only an argument that is itself a field of the state is now excused.
- `CALL_CHANGED` was first thrown after the node's runnable had ended. A node that caught it had written its result by then, and LangGraph saved that with the error.
- Parallel tools of one `ToolNode` got their answers in the order in which they asked. A question now has a record as a call does, with its tool's name, input and call id, and its slot is its number.
- Subgraphs were first named by `getName()`, which is `LangGraph` for nearly all of them.

## What a second tester found

The rules for repeats are [those of both savers](one-row-for-a-command.md#commands). These are TypeScript's own. The tests are in `repeats.test.ts` and `tools.test.ts`.

**A sibling's error.** LangGraph.js aborts the step's other nodes, and a tool then rejects at once while its function goes on unseen. So the lease cannot wait for it, as it does in Python.
A node is now given a signal that a sibling's error does not fire. The error comes later, by as long as the slowest sibling takes, and that sibling's result is saved. The runner keeps its own signal, so it starts and retries nothing more.

**A `ToolNode`'s calls** are one task, so approving the second of two ran the first again. A task for each call would have renamed the open questions of stored threads, and added chunks to streams and a save to every call.
Instead a call that throws waits for the others, and saves their results as rows `tool:TASK:DIGEST:TWIN`. A `ToolNode` whose calls all succeed saves nothing more.
A call that is passed over makes none of its own calls, which would shift the counts of the others: of two equal payments, the second would have taken the first's "yes". So a record's name has its tool call's position.

**An edited subgraph** lost its questions' records with its task ids, so the answer went to the tool that asked first. The record now moves with the answer.

**An edit** took a task that had saved an answer for one that had finished, as it does under `MemorySaver`. It is no longer shown those writes.

**A question whose value has changed** still gets the answer. `interrupt` returns an answer without showing its value to anything. To learn the value, the saver would have to run the node once more, up to its question.

## Size

The notes, marks and sums were 744 lines, and what replaces them, with the reader of old threads, is about 700. The saver as a whole grew from 2,924 lines to about 3,490.
The rest is new: the records of calls, the lease, `status`, the step's clock, and the values below. The aim of a smaller saver was missed, and the second tester's finds added about 280 more.

Eight turns of an agent with approvals, on `cloud` latency, took 160 requests and 12.3 and 12.5 s before, and 152 requests and 11.8 and 12.1 s after, and stored the same bytes.
In two runs with rival approvals on 155 threads, a tenth of all replies lost, one node killed and one paused, each tool ran once and each note counted once.

## Defaults and edits in place

A default that the serializer changes could be refused, stored changed, or stored another way. To refuse breaks `() => Infinity`, which works. To store it changed gives a node a string for its `Date`.
So it is stored as a structured clone, passed through the serializer as bytes, so that one which encrypts still does. Only what neither keeps, and differs when it is made again, is refused.

An edit in place could be refused or saved. A refusal must compare the whole state after each node, which is quadratic in a step of many `Send`s, and fails programs that work under `MemorySaver`.
So each checkpoint compares every value with what is stored, and saves those that differ. That serializes the state once a step, as `MemorySaver` does.
What is left is a step that stops between that node's result and the checkpoint. Parallel nodes share the value, so nothing says whose edit it was: to save it would repeat the edit of a node that runs again.

## A burst of calls

10,000 calls at once all succeeded before, on 3 cores with `cloud` latency, in 4 to 6 s. But each had a connection, which needs a limit of over 10,000 files, and 5 s of silence ends an attempt.
Now 512 are sent and the rest wait, with no clock running. A call gives up its place after 2 s, since otherwise writers that wait for one database would stop calls to all others. A transaction's steps and a lease's renewals pass the queue.

## Migrations

Drizzle's `migrate` reads its ledger outside its transaction. A lease around it would need a client that can send a fence, and would stall every opener for its time if the holder died.
A trigger on the ledger needs neither, and works with the stock client. A unique index would fail on a ledger that the race has already given duplicates.
