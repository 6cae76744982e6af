# deleted_fork_keeps_loan: a deleted database's layers stayed for a whole retention after its last fork had gone

**Status:** fixed in part. **Kind:** leak (D37, D114). **Found by** the check of history, whose last wait was sometimes many minutes.

**How it showed.** In a run of `past.py` on 76f49bab, 27 objects of eight databases stayed until 882 s after the last deletion. Each of the eight was pinned by a deleted fork that had no fork left of its own, and still had its loan.

**Cause.** A fork that is deleted while it has forks keeps its loan, marked with the deletion's transaction. A loan counted as needed while any span of history began at or before that transaction. The next commit under the name opens just such a span. The loan then lasted as long as that history. If the name is used again, that is a day by default. In the run the commit was a refused request's key. Such a span went within a minute on a new fleet, but the run's fleet was upgraded, and so expired nothing until a node had run for 15 minutes.

**Fix.** Spans that are in the record are asked whether they have the loan's layers. Once no span has, the mark is set to zero, so no later span can keep the loan. A review that meets a sleeping fork with a loan that it has done with swaps its record, which mends what an earlier release left.

**The other long waits,** from the code:

| when | the layers go after |
|---|---|
| the owner dies before its deletes | the sweep, 30 s after the seal; again at 150 s if that was cut short, and at 360 s |
| a write lands late, or an upload to the name had failed (which puts the owner's own search off by 360 s) | the deletion's note, at 390 s, and up to about 45 s for its listing; then 780 s |
| a fork copied after all, or was abandoned | its note, at 120 s |
| a search or a review fails, or a pin is undecided | It was the next doubling, so a failure at 510 s waited until 1,020 s, and later ones for hours. Now it is a quarter of the note's age, between 30 and 390 s. |
| a pin lands after its note has been dealt with | It was the scrubber, so days in a large bucket. Now the searches in the 780 s after a deletion review the database's pins. |

**Tests.** In the simulator's `forks.rs`: `a_deleted_fork_returns_its_loan_although_its_name_has_since_refused_a_key_or_been_used`, `a_review_that_has_failed_for_half_an_hour_is_made_soon_after_it_can_be` and `a_pin_whose_note_has_gone_does_not_keep_a_deleted_parents_layers`.

**Cost.** Two more reads for each deletion or replacement, and two for each living fork of such a database.

**What is left.** A node makes its other notes one after another, each for up to 390 s, so several very slow searches can still delay a later one.

**The test of what is left.** `a_parents_layers_go_with_its_last_fork_while_the_searches_of_other_databases_hang`, in the simulator, is expected to fail. The bucket stalls on the layers of six other deleted databases, and the parent's outlast the 15 minutes.
