# summary_of_a_stale_read: `run_compaction` erased turns that were added before the reads that the session checked

**Status:** fixed. **Kind:** lost data. **Found by** [an attack on keys, tokens and clients](../attack-on-keys-tokens-and-clients.md).

**How it showed.** In four ways, each with an acknowledged turn of another worker's in neither the session nor the summary.

- The SDK remembered the session as empty, so it summarised nothing and read nothing first. An earlier `get_items` of the application's passed for its read.
- Under an `EncryptedSession` it reads twice before a summary, and the first read is what it summarises. A turn between the two was missed if the history had been empty, or ended as before.
- A summary of a response replaced what a run's own limit had hidden from the model.
- So did one of a run that was resumed after an approval, since the SDK then reads the newest items for its own use.

**Cause.** [The check](manual_compaction.md) went by a task's last two reads, and [that of a response](summary_of_a_response.md) by its last one, whatever they had been for.

**Fix.** A replacement is a compare-and-swap on the one read that went into the summary, and expects an empty session if there was none.
A read that is cut short, or that the runner does not make for a model, can only confirm a history that a turn had seen already.

**Test.** In `test_compaction.py`: `test_a_session_that_the_sdk_remembers_as_empty_is_not_replaced_by_a_summary_of_nothing`, `test_a_turn_that_comes_between_two_reads_before_the_summary_is_kept`
and `test_the_summary_of_a_response_needs_the_model_and_not_just_the_sdk_to_have_seen_all`. Each fails without the fix.

**Cost.** The session knows three more private functions of the SDK by name, and these tests fail if they are renamed. A new worker whose runs have a limit that hides items must compact in the `input` mode.

**Attacked.** A resumed run was taken to go on from the last turn through the same session object. So the summary of its response erased a turn that was taken there while it waited for its approval.
What a run has seen is now kept on its context, which the SDK carries into the resumed run (`test_the_summary_of_a_resumed_run_replaces_no_turn_that_was_taken_while_it_waited`).
A run whose state was serialised has lost that, and is compacted in the `input` mode. The rest was only read.

A later attack found that an earlier compaction's read could pass for this one's. If the session was cleared from another task and then restored from a backup, a summary of nothing replaced it.
A read now counts only for the compaction that made it (`test_nor_is_one_that_has_been_restored_to_what_an_earlier_compaction_read`, which failed before).
