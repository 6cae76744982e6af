# js_edit_forgets_answer: after an edit, a `Command` that was sent again counted twice and approved another question

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** In both savers, a plain answer with an update was taken, and a later node failed. The state was mended by an edit, and the same `Command` was sent again. Its update was stored twice, and its "yes" approved a payment that nobody had been shown.

**Cause.** The search for the turn's last answer ended at any edit.

**Fix.** It passes edits, unless they have just begun again a step that had asked, paused or had a `Command`. Only then is an equal answer a new one.

**Test.** `test_a_command_that_is_sent_again_after_a_later_error_counts_once`, and "nor does it after this" in `repeats.test.ts`.

**Cost.** After such an edit, a plain answer that equals the last one no longer answers the next question in advance. That question is asked.
