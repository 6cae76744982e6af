# old_thread_skips_approved_tools: on an older thread, an approved tool gets its sibling's result

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** The parallel tools of a node did their work in one task. Under the saver of `aa27ec44`, one finished and the others asked. After the upgrade, an approved tool got the finished one's result and never ran, and that one ran twice. Both savers do it.

**Cause.** That release stored no record of whose call a result was, so such a result goes to the call in its position.

**Fix.** A parallel tool that has taken an answer under this release cannot have got past that question before. So its calls take slots that no earlier release has used, and leave the unrecorded results to its neighbours, in their order.
If only one other tool calls, those results are its own. If several do, nothing tells whose is whose, and the run is refused with `CALL_IN_DOUBT` before the node's result is saved.

**Test.** `test_a_result_with_no_record_goes_to_no_other_tools_task` and the one after it, and their twins in `tools.test.ts`.

**Cost.** Such a step must be begun again with an edit, which runs all its tools anew.

**A wrong guess.** That only approved tools needed a rule. Of 75 random `ToolNode`s that the real saver of `aa27ec44` left at a question, 10 then ended wrongly, because tools that asked nothing raced for the results.
With the refusal, 69 of 100 went on rightly, 31 were refused, and none ended wrongly. 100 random nested graphs that it had stopped all went on. Both sweeps were in Python.
