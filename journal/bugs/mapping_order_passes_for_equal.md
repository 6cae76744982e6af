# mapping_order_passes_for_equal: a question or a call that changes only in the order of a mapping is taken for the same

**Status:** open. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-the-whole.md#leads-with-no-script), as a lead.

**How it shows.** A node asks about a mapping, or passes it to a task. When it is resumed the mapping has the same items in another order, and gets the first one's answer or result.
That is wrong where the order matters, as when the answer is "the first".

**Cause.** Both savers' digests leave the order out, as the equality of Python's dicts does. To count it would refuse a sound program that fills a mapping as its parallel calls end.

**Why it stays.** For a plain dict, no saver can be right for all programs. `dict.fromkeys(a_set)` has another order in the process that resumes, and means nothing by it. A node that sorts its options anew can give the very same two mappings.
A refusal would mend the second, and stop the first at every resume, though only in production, where another process resumes. `test_what_differs_between_the_runs_of_a_sound_node_is_no_change` and its twin in `given.test.ts` pin the first.

**An `OrderedDict`** is not covered by that argument, since its equality counts its order. But LangGraph's serializer loads one as a plain dict, at the top of a value and inside one. So one from the state or from a task's result has its class in the first run and lacks it in the second, and to count its order would refuse that sound resume.

**Left to try.** A digest for each such part, which is compared only if both runs have it. A call's record has room for that, and a question's id has none.

**Test.** `tests/repro/ids_and_errors_pass_for_equal.py` with `order`, and with `js` too, is expected to fail. The control adds a plain field that differs.
