# summary_of_an_earlier_response: `run_compaction` from a response erased what its own worker had added since

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the clients and connectors.

**How it showed.** After a turn, the worker added a note, or began a turn that failed at the model. A compaction from the first turn's response erased that. Behind an `EncryptedSession` it erased another worker's whole turn in between too.

**Cause.** [The check](summary_of_a_response.md) took any whole read for a model's, any addition after it for that model's answer, and any id for that of the latest response.

**Fix.** Only the runner's reads and additions count. The session notes which response's output ends the history, and a compaction from any other raises `Conflict`. So does one after a tool's output that no response has seen.
For that, importing `roost.agents` wraps the one function through which the runner adds.

**Test.** `test_the_summary_of_a_response_replaces_nothing_that_its_own_worker_added_since`, in `clients/python/tests/test_compaction.py`; all five cases fail without the fix.

**Cost.** One more of the SDK's private functions is relied on, and checked at import. A subclass that stores through a task of its own that outlives the turn must compact in the `input` mode.

**What failed.** Nothing.
