# saves_reorder_parallel_calls: after a resume, parallel calls got each other's answers and results

**Status:** fixed, but for a limit with a proof. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node handled several orders side by side, each with two calls of a task or a subgraph. After a resume, the "yes" to one order's question paid another. Python had it for both kinds, and JavaScript for subgraphs.

**Cause.** LangGraph names a task or a subgraph by the order of its call within the node. Each first call waited for requests of its own, whose replies came in any order, and so the second calls did too. The resumed run made them in another order.

**Fix.** A run's reads of checkpoints and its saves return in the order in which they began. They are still sent at once. Code that is in step under a saver in memory then stays in step.

**Test.** `test_langgraph_order.py`, and "replies in another order do not swap the results of parallel subgraphs" in `guards.test.ts`. The tester's scripts, which failed in 20 of 20 runs in JavaScript, now hold in those and in Python's 80.

**Cost.** A slow request holds back the replies to its run's later ones. All are to one database.

**Second fix.** Code whose own calls end in varying order, as a model's do, still swapped them. Now [a call is matched by its function and arguments](../one-row-for-a-command.md#calls), and a resume that makes another call in place of a saved one is refused with `CALL_CHANGED`.
In Python the parallel tools of one `ToolNode` also got each other's answers, so a question now names the tool call that asked it.
The tests are `test_nor_do_branches_that_reach_their_calls_in_another_order` and `test_langgraph_calls.py`.

**Third fix.** [Questions go by their values](../questions-by-value.md). And a call's record says if it differs from an equal call of another branch only in what its function has captured. A resume then refuses both with `CALL_IN_DOUBT`.
Python knows a branch by its thread and its asyncio task. JavaScript has neither, so there it is a call of another function object, made in a later burst of synchronous code while the first still runs.
The tests are `test_branches_whose_calls_differ_only_in_what_they_capture_get_no_saved_results`, and its twin in `tools.test.ts`.

**Fourth fix.** If only one such call was made before the stop, the other took its result. And in JavaScript two that never overlapped looked like a loop's. Now a record also says where its call came from, and a call from elsewhere is refused with `CALL_IN_DOUBT` before it has any result.

- In Python that is a digest of the data which the function has captured, if it is called from a thread or an asyncio task that the node began. Variables that the node's own function has captured are left out, since all its branches share them.
- JavaScript hides what a function has captured. There it is the call's index in each `Promise.all` that awaits it, which V8's stack trace has. A function object that several branches have called is exempt, so a pool of workers may call one task in any order.

The tests are `test_nor_does_one_of_them_get_the_only_result_that_was_saved`, and "a branch gets no other's result" in `tools.test.ts`.

**Fifth fix.** Two equal calls of one attempt are now compared by all that no record can hold: the function's code and captures, each argument that is not data, and a subgraph's nodes, config and context. If they differ, and their order is not certain, a resume refuses both.
The second call's record goes with the next save of its graph, so the doubt is stored even if that call fails. In JavaScript a record also says if the call was awaited, which shows when branches that are awaited in turn overtake each other.
Tasks that have all finished with equal results are not refused, since a swap then changes nothing. The tests are `test_langgraph_twins.py` and `twins.test.ts`.

**The limit, and its proof.** In each case below a sound program leaves the same records, and makes the same first call when it resumes. So the saver must give the result to both programs or to neither, and "neither" would keep the sound one from ever passing its question. Each has an expected failure in those two files.

| still swapped | the sound program that looks the same |
|---|---|
| `for payee in payees: task(lambda: pay(payee))()`, if `payees` comes in another order. That breaks LangGraph's own rule. | The same loop in one order, which LangGraph's manual allows. JavaScript sees no captured variable. Python does, but cannot tell `payee` from a captured time or counter. |
| Only one branch had made its call, and another differs from it only in an object or a subgraph. The run is refused at the second call, after the first has had its result. | A branch that passes a client, or builds its subagent. An object has no identity in another process. |
| One function is given the same objects by two branches, and reads its payee from a context variable or other outside state. | Branches that each take a sample, an id or the time from one task, as the manual advises. Those calls are interchangeable, though their results differ. Python could read context variables, but tracing sets them in every branch. |
| In JavaScript, branches that nothing awaits, and whose calls never overlap. | A loop inside a tool, where V8 loses the trace too. |

**What was weighed.** Captured values in every key. A closure also captures counters, flags and lists of what has been done, which differ on every resume, so sound programs would be refused.
The index in `Promise.all` as a key, and not only as a check. A pool's worker has the same index for different items.
