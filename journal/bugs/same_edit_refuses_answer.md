# same_edit_refuses_answer: a node that makes the same edit in place is refused after an update of that field

**Status:** fixed. **Kind:** needless refusal. **Found by** an independent tester.

**How it showed.** A LangGraph node inserts a system message into its state's list, in place, passes that list to a task, and asks. An answer whose update adds a message gets `CALL_CHANGED`, in both savers, and so does every later resume.
In Python no update is needed if an attempt has failed between the edit and the call. The savers of `aa27ec44` finish the run.

**Cause.** [The fix for a changed state](changed_state_gets_old_result.md) compared a digest of each field that was edited. That was of the whole field, so it included the update, or the failed attempt's edit.

**Fix.** A call's record also has digests of the change itself, and two runs have edited a field alike if they share any digest. A change leaves out the parts that were kept, which are known by their identity:

| value | its change |
|---|---|
| list | What was put in front and behind. Failing that, the stretch that was replaced, what replaced it, and its place from either end. |
| mapping, model or record | The keys that were removed, and the change under each other key. |
| set | The members that came and went. |
| text | What was put in front and behind. |
| integer | Its step. |
| any other | Its new value. |

In a retry there is one such digest from the input, and one from what the attempt found.
In JavaScript the resume then got `EDIT_IN_DOUBT`, since a task's result was stored with the edits that its node had made before the call. It no longer is, as in Python.

**What failed.** In Python, comparing nothing after an update or across a retry. But a node that sets its payee to Ann, and to Bob when an answer with an update resumes it, then gets Ann's result with no error. To leave out only the updated fields would do the same if the payee is among them.

**What else was weighed.** To know a removed or edited item only by its place would let `messages[-1].content += "!"` pass an update too. But a node that marks the last payee as due would then get Ann's result for Bob. So such an item counts by its data, and that resume is refused, as it is if the node passes a copy.

**Test.** `tests/repro/same_edit_refuses_answer.py`, also with `--js` and with `--retry`; `test_langgraph_given.py` and `given.test.ts`.
Random edits of 2,500 random values in Python, and of 4,000 in JavaScript, looked for two that share a digest and differ in their outcome. That found a mix-up of `null` and `undefined`, and no other.

**Cost.** A call that is given an edited list of 1,000 messages takes Python about 10 ms more. In JavaScript each task walks the state once more.
A node that sets an integer cannot be told from one that adds to it. So if an update has changed that field, a value that is as far from the new one as before passes for the same change.
