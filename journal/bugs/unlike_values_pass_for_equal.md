# unlike_values_pass_for_equal: a "yes" reaches a changed question, and a task gets another call's result

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node asks `Refund(order=7)`. When it is answered it asks `Charge(order=7)`, and takes the "yes" with no `QUESTION_CHANGED`. A task that is called with the second gets the result of the first, with no `CALL_CHANGED`.

**Cause.** Questions and calls are compared by a digest that leaves out too much.

| saver | what it did not see |
|---|---|
| Python, `gist` | The class of a model or a dataclass. All of a mapping that has the key `"configurable"`, which it takes for a config. Any key that is named like an untracked field. An exception, although the thread shows it. |
| JavaScript, `digestOf` | All of a circular argument, whose digest is `undefined`. The `id` of any object that has `role` and `content`, which it takes for a message. |

**Fix.** Python's digest has the class of each model, dataclass, named tuple, enum and message, an exception's `repr`, and the bytes of whatever else the serializer can save. Only a real config is left out, and an unsaved field only where it has the state's own value. A question leaves out no untracked field, since that was shown.
JavaScript reads a circular argument, with a number for each object that it meets again, and drops an `id` only beside the role of a message.

**What still does not count.** In a call: an object that is not data, which in JavaScript is any instance of a class within a circular value. A database's client is such an object, and its fields differ between processes. Nor does JavaScript count a class's name, since its serializer drops that, and a resume would then refuse what came from the state. Parallel calls that differ only in these [are refused](saves_reorder_parallel_calls.md).

**Test.** `test_unlike_values_do_not_pass_for_equal`, its twin in `calls.test.ts`, `tests/repro/unlike_values_pass_for_equal.py` and `js_unlike_values_pass_for_equal.py`. Their controls make the difference one that the digest sees, and are refused.
