# hole_passes_for_the_end: 32 removed segments in a row ended a log without an error, though later ones named them

**Status:** fixed, by [placeholders](../placeholders.md). What follows is the story before those. **Kind:** lost data. **Found by** an attack on the fix of [restart_claims_late](restart_claims_late.md).

**How it showed.** In the simulator a node wrote 70 segments and died, and cells 1 to 39 were removed before its seal. The successor served the database without its acknowledged rows, and an export from the bucket read the same.

**Cause.** A seal ends at a window of free slots, and in the ring's first round an emptied cell looks free. Only the sealer's look, which samples every 32nd cell, could carry it past such a hole, and only if a sample fell on a later segment.
Since [restart_claims_late](restart_claims_late.md) the look stops at the first used sample with a free one after it, so it no longer did even that. `verify` and `export --bucket` never had a look.

**Fix.** While the watermark is in the first round, the sealer lists the log as it takes the slots. It reads whatever is listed beyond its end, and goes on from there. The later segments name the missing ones, so those are losses like any other.
The inspector already had a listing, and now reads as far as that goes.

At first a sealer that got no listing within a second ended without it, and a hole that ran through the ring's last cell was missed, since no listing shows the second round.
Now a late listing is raced by reads of the first round's labels. And the sealer and the inspector read the labels of the second round's first window, in which any log that came so far has landed. If one of those cells has been removed, they read the rest of that round.
A hole with no segment after it is [last_segments](last_segments.md).

**Test.** `a_whole_window_of_removed_segments_does_not_pass_for_the_end_of_the_log`, and those whose names begin with `a_window_of_removed_segments_is_noticed`. Of the four that were written first, one is a control, and the others failed before.

**Cost.** One listing and up to 32 small reads for the seal of a young log, beside its other requests. If listings hang, such a seal takes a second longer, and then up to eight waves of 64 reads.

**What failed.** Reading every label in place of the listing was rejected by arithmetic: 24 young logs would take two seconds of the bucket's limit on reads, in a restart that has none to spare.

**Attacked,** before the second round was read. No false loss was found. By reading: on a sound bucket nothing but seals can lie beyond the end, since an owner writes only within a window of a slot that has landed, and a seal there moves nothing.
In 600 new seeds, a build that said so never found anything beyond the end. A sealer that the sweep overtakes loses its swap; that, and the inspector's half, were only read.
But a [fence without a record](owner_taken_for_gone.md) leaves up to 480 such seals, and once the record was put back the sealer read them one by one. In the simulator the term's databases waited 97 s.
It now reads them at once, and they wait 3 s: `a_term_that_was_fenced_without_its_record_is_soon_sealed_once_that_is_put_back`.

**Attacked** again, with the second round. A fence's seal in an empty cell passed for a full slot. So one needless segment that had been removed became a loss for good, 400 slots past the log's end, for the sealer and the inspector alike.
The survey now counts such a cell as empty, and the inspector goes by what a slot holds: `a_fence_makes_no_loss_of_a_needless_segment_that_was_removed`, which failed before. `a_window_of_removed_segments_is_noticed_behind_a_fence` is its control.
On a sound bucket 500 new seeds found no loss and no late failover. Failovers were not timed on real nodes.

**Attacked** a third time, with a random story: a ring of 64 to 512 cells, a hole of any length with segments after it, up to two fences, a bad cache during those or the seal, and then the segments put back.
In 8 of 600 runs acknowledged rows were lost without an error. Each had a hole through the ring's last cell and a bad cache during the seal. The survey passed over the second round's labels, which it could not read,
and the losses before the hole were taken back once the cache was gone.

Such a cell now counts as full unless it has the announced version of the old segment, if there is a sign of trouble: a removed cell, or an old segment that cannot be read either.
`a_window_of_removed_segments_is_noticed_though_the_sealer_can_read_none_after_it` failed before, and in 2,000 more runs nothing was lost without an error.
The cost is up to 480 small reads for a young log with an unreadable label there, and a loss if one needless segment was removed and another written over.

A long hole is mended from its end, so after its segments were put back it took up to six more requests, 6 s apart. In one of the 2,000 runs one segment stayed lost, with an error that named it.
The eraser of that build put a seal over any segment with a deleted database's commit, unless its slot was listed as lost, and so over one that mending had not come to yet.
It now [blanks such commits where they lie](damaged_term_keeps_packs.md), and seals nothing in a slot that the sealer found empty. `the_eraser_spares_a_segment_that_was_put_back_before_it_was_missed` fails with the old eraser.
That one run was not replayed.

**Attacked** a fourth time, by damaging the label of every segment after such a hole. With no sign of trouble they were passed over, and rows were lost without an error, though each index still said which slot it was of.
The survey now reads the whole object if its label cannot be read and its version is new: `a_window_of_removed_segments_is_noticed_though_every_later_label_is_damaged`, which failed before. That costs a read of each such object.
In 400 runs a sound young log was sealed behind a bad cache, garbled or cut replies, or denied keys, after late and lost writes. All its databases came back once the fault had ended.

**What is left.** If neither label nor index can be read in any segment after the hole, and there is no other sign, the hole still passes for the end.
A log that ended before the hole, and whose first few needless segments were written over, leaves the same bucket, so one of the two must be taken for the other.
An error in both would let one stray write to a needless object stop all of a term's databases for good. This loss needs 32 objects removed and all later ones destroyed,
in a log so young that [the removal of its last one](last_segments.md) could go unnoticed a moment earlier.
`a_window_of_removed_segments_is_noticed_though_nothing_is_left_of_the_later_ones` is expected to fail, and `needless_segments_that_are_written_over_do_not_stop_a_young_log` pins the other side.
