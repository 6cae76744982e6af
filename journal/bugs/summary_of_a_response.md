# summary_of_a_response: `run_compaction` erased a turn that the summarised response had not seen

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [compaction_window](compaction_window.md).

**How it showed.** Another worker added a turn while a model answered, or afterwards. A requested compaction then replaced the whole history by the summary of that answer's `previous_response_id`.

**Cause.** The SDK reads the session for such a compaction too, so [the check](manual_compaction.md) passed. But what it reads does not go into the summary.

**Fix.** A session notes whether each of its changes came straight after what its task had read for the model. Such a summary replaces only a history that ends with one that did. Otherwise it raises `Conflict`.
Only the SDK's stack shows which kind of summary is being made.

**Test.** `test_the_summary_of_a_response_replaces_no_turn_that_the_response_has_not_seen`, of whose 32 cases 18 fail without the fix. `test_one_worker_can_have_its_latest_response_summarised_at_any_time` guards the usual use.

**Cost.** Two looks in an index for each change, and no request more. A worker that has not run the last turn must compact in the `input` mode.

**What failed.** Keeping the note by task alone took the additions of another session object in that task for the turn's own.

**Limits.** It took the id that an application passes to be that of its last turn, which was [a bug of its own](summary_of_an_earlier_response.md).
