# same_edit_refuses_answer: a node that makes the same edit in place is refused after an update of that field

**Status:** open. **Kind:** needless refusal. **Found by** an independent tester.

**How it shows.** A LangGraph node inserts a system message into its state's list, in place, passes that list to a task, and asks. An answer whose update adds a message gets `CALL_CHANGED`, in both savers, and so does every later resume.
In Python no update is needed if an attempt has failed between the edit and the call. The savers of `aa27ec44` finish the run.

**Cause.** [The fix for a changed state](changed_state_gets_old_result.md) compares a digest of each field that was edited. That is of the whole field, so it includes the update, or the failed attempt's edit.

**What was tried.** In Python, comparing nothing after an update or across a retry. Both forms of the script then hold. But a node that sets its payee to Ann, and to Bob when an answer with an update resumes it, then gets Ann's result with no error. To leave out only the updated fields would do the same if the payee is among them. A refusal is the lesser harm, so it stays.

**Left to try.** A digest of the edit itself: which parts were added, removed or moved.

**Way out.** Begin the step again with `update_state`, send no input, and answer with no update. The task then runs again. A node that makes a new list is not affected.

**Test.** `tests/repro/same_edit_refuses_answer.py`, also with `--js` and with `--retry`, is expected to fail.
