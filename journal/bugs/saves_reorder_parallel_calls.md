# saves_reorder_parallel_calls: after a resume, parallel calls got each other's answers and results

**Status:** fixed in part. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node handled several orders side by side, each with two calls of a task or a subgraph. After a resume, the "yes" to one order's question paid another. Python had it for both kinds, and JavaScript for subgraphs.

**Cause.** LangGraph names a task or a subgraph by the order of its call within the node. Each first call waited for requests of its own, whose replies came in any order, and so the second calls did too. The resumed run made them in another order.

**Fix.** A run's reads of checkpoints and its saves return in the order in which they began. They are still sent at once. Code that is in step under a saver in memory then stays in step.

**Test.** `test_langgraph_order.py`, and "replies in another order do not swap the results of parallel subgraphs" in `guards.test.ts`. The tester's scripts, which failed in 20 of 20 runs in JavaScript, now hold in those and in Python's 80.

**Cost.** A slow request holds back the replies to its run's later ones. All are to one database.

**What is left.** No saver can help code whose own calls end in varying order, as those of a model or of threads do: LangGraph shows a saver only the order of the calls. The READMEs say so.
`test_nor_do_branches_that_reach_their_calls_in_another_order` is expected to fail.
