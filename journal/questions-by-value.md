# A question is known by its value

## The problem

LangGraph names a question by its task and its number, and a node runs again from its start. A tester's node drafted "pay 10", was told "yes", drafted "pay 1000", and paid it.
The same numbering let parallel branches swap their answers. The savers kept a record of each question's asker, a note of its place, and a ranking of which answer fitted best.

## The design

The saver gives each question its id, 32 digits as LangGraph's are. They are digests of:

| part | of |
|---|---|
| task | Its task's namespace. In a subgraph that begins afresh in each run, also of a place that lasts |
| node | The nodes and calls that lead to it, which no edit changes |
| what | Its value, the name and input of the tool that asks, that tool's position in a `ToolNode`, and a count of the equal questions before it |

A question takes the answer with its *task* and *what*. Otherwise it is asked. If the run then stops at a question with an answer that it brought unused, it raises `QUESTION_CHANGED`.
So nothing is stored for a question but its id, and one that is asked anew with another value has another id, which a late answer misses.

Answers to the ids of `aa27ec44` still go by number. The last such question is compared with its stored value.

## Nothing excuses a change

At first an id had a part for its asker, and a question with another value took that asker's answer if an update or an edit had come. A reviewer pointed out that this was a choice, and that refusing is safe.
An edit also renames the step's tasks. The savers followed a question through it by reading the edit's ancestors and trying their task ids. Now the *node* part does that: the answer goes to the question with the same *node* and *what*, and the search is gone.
A plain answer after an edit is for the one question that was open before it. If several were, it is for none.

That breaks a program whose question holds the time, on every resume. A task mends it, but needs a change inside the node, which may be a library's. So the savers take `question_key`, a function that gives the part to compare.
It also applies to a question that `aa27ec44` stored, so such a thread goes on with its first answer.

## Seeing the value

Neither LangGraph passes an answered question's value to anything. Python's saver reads it from the frame of `interrupt`, which calls its counter.
In JavaScript a strict function's arguments are hidden, and an ES module's export cannot be replaced. So the saver pauses V8's debugger in its own thread.
With LangGraph and LangChain loaded, attaching, reading and detaching took 108 ms the first time and 22 to 30 ms later, on a busy machine. The event loop is blocked meanwhile.
It is done only in a task that has answers, and the session is kept for 5 s. Attaching may also make V8 drop optimized code, which was not measured.

No sound way was found to do without it. `interrupt` uses its value in one expression, the argument of its `throw`, and has no path that both evaluates that and returns. So a value can be seen only in a run of the node that does not get its answer.
The run that then gets the answer may draft another value, unseen: 10 when it is asked, 10 when it is probed, and 1000 when it pays. Each probe would also repeat all that the node does before the question.
So the package exports an `interrupt` that hands its value over and needs no debugger. With LangGraph's own and no inspector, the run is refused with `QUESTION_UNSEEN`.

## What else was weighed

| option | why not |
|---|---|
| Ask again, with no error | A question that holds the time would be asked for ever, with nothing in any log. |
| Raise, and keep the old question | A price that has really changed could be approved only after an edit, which runs the step's tools again. |
| Leave times and random ids out of the digest | "Book it for 10:00" is a time too. |
| Only an `interrupt` of our own for JavaScript | It guards only the programs that already know of the bug. |
| Run the node once with no answer, to see its question | Its third run could differ again, and all before the question would run once more. |
| Compare with the stored question | Only a task's last is stored, and an id that stays the same takes a late answer to an earlier value. |

## Wrong guesses

- **That values could not be compared,** because some hold a time. The same holds for a task's arguments, which were already refused with `CALL_CHANGED`.
- **That a finished tool's answers could be reserved for good.** A node that calls its model again gets new ids for the same calls, which then run again and need those answers. They are reserved when the tool is passed over.
