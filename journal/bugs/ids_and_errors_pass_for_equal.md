# ids_and_errors_pass_for_equal: a question or a call that changes only in a message's id or an error's fields is taken for the same

**Status:** fixed in part. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A node asked about a message, or passed it to a task. When it was resumed it picked another with the same text, and got the first one's answer or result. The same held for two errors with one text, in both languages.
In Python it also holds for records of two classes with equal fields, inside a message or in a model's field whose type names no class.

**Cause.** The digests leave those parts out, since they differ between two runs of a sound program:

- A node that makes a message often gives it a fresh id, and an error often holds the id of its request.
- The serializers drop an error's own fields, and load such a record as a dict. So a value from the state has them in the first run, and lacks them in the resumed one.

**Fix.**

- A message of the node's state, or of a state around it, counts by its rank among the equal messages there. A rank is the same in every run, even in a subgraph that is never saved and so gives out new ids.
- In a call, an error's own fields count if they are all plain values. The record has digests both with and without them, so an error that has lost them in a save still matches. One that holds a response or headers is known by its text.

**What else was weighed.** To count the id of any message that the state has would refuse an answer whose update adds the draft that was shown. To count an error's fields unless it has been saved needs to know that of every task's and subgraph's result, and an error can be saved between two uses in one run.

**What is left.**

- Messages that are not in the state. For one that a node has just made, no saver can be right for all programs. The script's node makes `HumanMessage("Hello", id="m0")`, and then `"m1"`, and must be refused. The node of `test_what_differs_between_the_runs_of_a_sound_node_is_no_change` makes the very same two values, and must go on. We keep the second, since every model's reply and many programs' messages have a new id in each run.
- An update that removes the first of two equal messages gives its rank to the second, which [can also refuse a question](trim_changes_equal_message.md).
- An error's fields in a question. The thread stores and shows only the error's text, and a question's id has no room for a second digest. In a call, those of an error that holds more than plain values.
- The classes of records that load as dicts.

**Left to try.** An independent reader found two gaps in these arguments:

- The first holds only for messages that are made anew. Those of a task's saved result have the same ids in every run, so they could count as the state's do.
- The reasons for an error's fields are limits of this design, and no proof. A question could be stored with a second digest, and an error that holds more than plain values could count by those that are plain.

**Test.** `test_langgraph_given.py` and `given.test.ts` have what is fixed. `tests/repro/ids_and_errors_pass_for_equal.py`, with `error` and `js`, is expected to fail. No script has the records.

**Cost.** The first message in a task's questions or calls has all the messages of its state digested once, which takes Python 64 ms for 1,000. A call that holds both an error which was loaded and a new one, each with fields, is refused.
