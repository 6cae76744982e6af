# One row for a Command, and one runner for a thread

Both LangGraph savers follow this design. [The client's README](../clients/python/README.md#langgraph) says what users may rely on.
Later changes gave [questions ids of their own](questions-by-value.md), in place of their records and places, and [put saves in order](one-commit-a-step.md), so that none overtakes the release.

## The problem

LangGraph stores a `Command` as loose pending writes, names a node's calls by their order, and lets any worker run any step.
The savers had patched each result: seven kinds of note, marks between updates, and sums of overwrites. Every patch left a remnant, and several brought a regression.
A double click on "approve" still sent an email twice.

## What is stored

There is no new table. Each record is one row of `writes`, on the channel `__resume__`, under a task id that LangGraph does not know and so passes over.
It is thus read, copied, encrypted and pruned with its checkpoint, and an earlier saver can still read the thread.

**`command:N`** is the step's Nth `Command`, from 1. Its value is a map:

| field | |
|---|---|
| `questions` | The ids that it was sent to. For a plain answer, that of the open question, if there was one |
| `answers` | Each answer, by its question's id |
| `plain` | The plain answer in a list, or an empty list |
| `reach` | Who else may take the plain answer: `null` (nobody), `"next"` (the next question), or `"edited"` (the same question of an edited or replayed subgraph) |
| `update` | Digests of its `update` and `goto`, with and without generated message ids, or an empty list |
| `nodes`, `left` | Which nodes were due, and a digest of the values that its update left in fields that accumulate |
| `sends` | Whether its `goto` had a `Send` |
| `over` | Its run stopped in this step with no error, as at a breakpoint |

**`call:CALLER:KIND:SLOT`** says which call has a slot. `CALLER` is a task's id, `KIND` is `task` or `graph`, and `SLOT` is the number that LangGraph would take from its counter.
Its value is `[name, digest of the arguments, count of earlier calls with both, count of earlier calls with the name, the tool call that made it, its task's id]`.

## Commands

1. A `Command` is judged before anything is saved, so one that is refused, by us or by a reducer, saves nothing.
2. Its row and its update are one transaction, before any node runs. The update, with its `goto`, is applied once. The resulting values are stored as a **revision** of the same checkpoint,
   since a new id would rename the tasks. A `DeltaChannel` that it changes is stored as a snapshot, or is refused with `BRANCH_NEEDED` if a later checkpoint is rebuilt from it.
   Edits, replays and `get_state` then need to know nothing of Commands. A `Send` is added to those of the step's earlier Commands.
3. A plain answer becomes an answer by id to the one open question. Every `interrupt` of the step, in any task or subgraph, gets a copy of the answer under its id. LangGraph is given no answer of its own.
4. **A question has one answer.** Once it is answered, a read of the latest checkpoint no longer shows it. History still does. The same answer again is a repeat, and the run goes on.
   Another one is `Rejected` with `ANSWER_IN_USE`, also if it names a question of an earlier step. An edit or a new input begins the step again, with new questions.
   The one exception is an answer that fails its `response_schema`. No code has seen it, so it is taken out of its row.
5. A plain answer when no question is open is judged against the step's last answer. If the step has no rows, it is a repeat if it equals the last answer of the steps that led here. Otherwise it has the reach `"next"`.
   A run that stops at a breakpoint saves an empty row that is `over`, with its release, so that an answer there is new. A `@task`'s question is open only once its node has passed it on.
   When a question takes such an answer, the row is saved with that id before anything else is. The reach ends with the step, or when the row is `over`.
6. A `Command` with the questions and the update of an earlier row is a repeat. By id it passes no breakpoint, and it replays no checkpoint that the thread has left. It adds nothing, and sets whole values again only if its questions are still the step's latest.
   One with no answer is a repeat only of a row that is not `over`, and never while a question is open.
7. After an edit, questions have new ids. An answer whose update equals one from before the edit, with the same `nodes` due and no step finished since, is a repeat if its fields are as that one `left` them.
   If they are not, it is `Rejected` with `UPDATE_IN_DOUBT`.

A subgraph that begins afresh in each run asks under new ids. Its question's place is still saved beside the question, as `asked-at:ID`, and the answer is stored under that place too.

## Calls

A `@task` or a subgraph keeps LangGraph's id, but the saver chooses the slot. Counts begin again with each attempt of the caller.

1. A call takes the highest slot whose record has its name, digest and count. So a retry, like a resume, reuses what has finished. It waits for a task that is still running, unless the earlier attempt timed out. Then that slot is passed over.
2. Otherwise, if an earlier run's record has its name, its tool call and its count by name within that, and no call of this run has taken that slot, the run stops with `Rejected`, `CALL_CHANGED`.
   The result might be this call's, with an argument that varies, or another's. Neither reusing it nor running again is safe. Saves that are under way still finish.
   A subgraph takes that slot anyway if a `Command` has updated the step, since that explains its new input.
3. Otherwise it takes the first free slot from its position on.

The digest leaves out messages' ids and whatever is not data. A second digest has only a name for the caller's own input, and for each of its fields that is a collection, since a `Command` may update those. Either may match.
In Python a task's question has a record too, of the kind `question`, with the id and the input of the tool call that asked it. `ToolNode` runs its tools in parallel in one task, so a "yes" could otherwise go to the tool that asks first.
It also counts the answers that its asker had taken. A question with no record, as an earlier release's, thus keeps its place before that asker's later ones. Without the count, their answers were swapped.
A record costs no request. It goes with each save of its call, or of anything inside it, but for a bare error.

## The lease

A run holds the lease `run` of its thread's database, for 30 s (`lease_s`, `leaseMs`).

- The first save takes it, with `Roost-Lease`. A resume that has nothing to save sends an empty save. Other saves wait for that first one, and bear only `Roost-Fence`.
- It is renewed at each third of its time, in Python from a thread, so that a blocked event loop does not lose it. A renewal that is `FENCED` fails the run.
- The save that is known to be the run's last releases it: the checkpoint after which no node is due, or the question of the step's last node when no other save is under way.
  Any other ending releases it with a request of its own, after the saves. A caller that is shown the run's last question can answer at once.
- A save that the releasing one has overtaken is sent again with no fence, since a stale rival may have had a grant in between. The stamp still guards it.
- Cancelling a node does not stop a tool in a thread, so the release waits for those, for up to ten leases. It waits for a node's plain function too, unless the caller cancelled the run: a "stop" must not wait for a model.
- A second run, or an `update_state`, gets `Conflict` with the code `LEASE_HELD` and saves nothing. A run whose lease another has taken gets `Conflict` with `FENCED`. The stamp stays, for what changed between a read and the first save.
- A fleet that has no leases refuses the run, with an error that names `roost upgrade`.

`saver.status(thread_id)` gives the first of these that is true: `"running"` (held), `"died"` (lapsed), `"waiting"` (a question is open), `"failed"` (a node has an error), `"idle"`.

The clients have the same for any database. Errors are `Conflict`, with those two codes.

| Python | TypeScript |
|---|---|
| `take_lease(name, ttl_s=30)`, which gives the fence | `takeLease(name, { ttlMs })` |
| `renew_lease(name, fence, ttl_s=30)`, `release_lease(name, fence)` | `renewLease`, `releaseLease` |
| `lease_state(name)` | `leaseState` |
| `fenced(fence)`, a handle whose requests bear it | `fenced` |
| `with db.lease(name) as fenced:`, which renews and releases | `db.withLease(name, async (fenced) => ...)` |

## Threads of earlier releases

One module reads their notes, and nothing writes them.

- Updates that are pending writes are applied as before. The next revision takes them in and deletes them, and an edit applies them first. Their marks still tell a repeat.
- `plain-answer` is read as `command:0`, unless the step has rows. It is saved as that with the first of them.
- `answer:TASK`, and a task's own `__resume__`, still answer that task. A new answer that differs is withdrawn, and the run stops with `ANSWER_IN_USE` before the task starts.
- A result that has no record belongs to the call in its position, as before.

## What else was weighed

| option | why not |
|---|---|
| A table for Commands | Every read, copy and prune would need it, and a read-only token cannot create it in an old thread. |
| The digest in a task's id, with no record | Old threads and workers know tasks by their slots, so they would run finished tasks again. And a changed argument would run its task twice, with no error. |
| A call with other arguments takes the saved result if it is the only one | After a kill, the first of two payees is the only one too. |
| A retry runs its tasks again, as before | A node that fails after it has paid would pay again. LangGraph's runner means to reuse them, and only forgets to reset its count. |
| Matching a question by its value | Values often hold a time or a draft. Such a question could never be answered. The tool call that asks is stable. |
| Going on with no lease in a fleet of format 4 | The double click would be back, unseen. |
| A new run waits for the lease | A second "yes" would then reach the next question. |

## Wrong guesses

- **That the saver would shrink.** In Python the notes, marks and sums took 711 lines, and rows, revisions and the reader of old notes take about as many. Calls, the lease, `status` and the step's clock are new, and the saver grew from 3,397 lines to about 4,300.
- **That one step's rows were enough for a plain answer.** A test that kills workers at random saves, and sends each `Command` again, found a "yes" approve the next step's question. A tester found the same.
- **That a run closes when its stream is dropped.** Python closes an async stream some time after the `break`, and the next turn met its lease in 9 of 60 runs. A run with no answer now gives the one before it on its event loop 0.2 s to begin closing. Then 60 of 60 passed.
- **That a refusal could simply be raised.** A node that caught `CALL_CHANGED` had its "the payment failed" saved as its result.

## The leads

Of [the testers' leads](testers-after-0629eded.md), a death between an update and its answer, a refused `Command`'s update, and a summed update are gone with their causes.
A plain answer no longer fails for a question that only a task has saved. A retried subgraph keeps its slot, and so its answer.
An answer that an edited subgraph has not reached ends when that run stops, but the lead's own case was not reproduced.

For the write that was missing after a replay, 36 replays at the head were compared with LangGraph's own saver. None differed, but in the 12 that replayed an edit with no answer, both returned a neighbour's new result and kept its old one.
LangGraph replays an edit in place, and a task's first results stand. In Python such a replay now makes a branch.
