# owner_taken_for_gone: a database whose log could not be read was replaced behind a living owner

**Status:** fixed. **Kind:** lost data. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** As in [replaced_behind_a_lost_slot](replaced_behind_a_lost_slot.md), with one more fault: a firewall refused connections to the frozen owner, or its term's record was lost too.
The database was deleted, and the owner thawed and acknowledged a write to it.

**Cause.** A sealer left a slot that it could not read as it was, so *sealed* did not mean *fenced*. The replacement made up for that by guessing whether the owner lived.

**Fix.** The guess is gone, and a seal always fences ([the design](../../docs/internals/damage.md#lost-segments) has the argument). Before an owner may use a slot, its record announces the version of the old segment there.
A sealer that cannot read the slot swaps a seal in on that version, which wins only if the slot is free, and so destroys nothing. An owner that replaces any other version
counts its segment only after it has found its term still open. Nothing here rests on a clock.

With the term's record the announcements and the watermark are lost too. A fence then used to seal what looked like the end of the log. That missed an owner whose last 32 segments had been removed, and had to refuse where the end could not be read.
Now it seals every cell, and first sets aside what the cell held, so it needs to know nothing (`wal/fence.rs`). What fails a checksum is copied by the store itself, where no cache can spoil it. If the record is put back, sealers, mending and the inspector look behind those seals.
A seal also says that its cell was empty, so a fence no longer hides a removal from the later seal.

The simulator's check of P3 had excused an owner for one read lease after a seal with losses. It excuses nothing now.

**Test.** `nor_does_one_that_is_behind_a_firewall_that_refuses_connections`, `nor_does_one_whose_term_has_lost_its_record` and `a_deposed_owner_commits_nothing_in_a_slot_that_its_sealer_could_not_read`
in the simulator's `garbling.rs` failed before. `nor_does_one_whose_cells_are_not_as_it_announced` fails without the owner's look at its record.
For the fence without a record: `nor_does_one_whose_log_has_lost_its_end_too`, `a_database_whose_term_has_lost_both_its_record_and_its_log_is_deleted`, `a_fence_behind_a_bad_cache_destroys_no_other_databases_commits` and
`a_fence_does_not_hide_that_the_last_segments_were_removed`, which all failed before. The model `fence` covers both kinds.

**Cost.** Format: an open term's record has one more field, of up to 480 versions, or about 18 KB on S3. It is the last, and earlier builds pass over it, so the version stays. A term that such a build holds or seals is not fenced in this way.
Speed: one small read for each write to the log that was left in doubt, for which a watermark waits up to 0.3 s, and one more read for a segment whose cell held something unexpected.
The first replacement behind a lost record reads the whole ring and makes up to 1,024 writes, and each later one 512 small reads. On a large fleet's budget the first may have to be sent again, and goes on where it stopped. Those writes wait their turn as its tenant's.
A fence's seal is of format version 3, so a fleet of version 2 must be [upgraded](fleet_version_not_raised.md) first. An earlier build leaves such a term *sealing*, and its databases wait for a newer node.
A store that cannot copy an object on a condition leaves the replacement with `DAMAGED` while any cell is unreadable, until that is removed. The copy and its condition have run on the test bucket, SeaweedFS, Azurite and our stand-in for Google, and on no real cloud.

**What failed.** At first the owner only looked at its record, and did not settle its doubts beforehand. A spell of lost replies then came back a round later as commits of four round trips, which a test forbids.
Writing an unreadable object elsewhere from what was read is unsound: if the fault is a cache's, what is saved is the bad copy, and the only good one is destroyed.

**Attacked,** before every cell was sealed. With the term's record removed, and the first 32 cells of its ring too, the log looked empty. Only those cells were sealed, and the thawed owner acknowledged a write to the deleted database.
That was mended by sealing a first round to the ring's end: `nor_does_one_whose_log_has_lost_its_start_too`, which failed before.
In the simulator those seals made the term's own seal take 97 s once its record was put back, which is [mended](hole_passes_for_the_end.md). By reading, they replace no segment.
Real nodes of this build and of the first of version 2 sealed each other, with announcements in the record, and lost nothing. Renewals on a narrow route were not tried.

**Attacked,** once every cell was sealed. Four faults were found, each with a test that failed before it was mended.

- *An earlier build destroyed what had been set aside.* With real nodes, the record was put back and the last release sealed the term with 512 losses. Six minutes later its eraser took the copies in `log/` for packed segments, and wrote seals over 47 of 70.
  Another database's acknowledged rows were gone for good. The copies now lie under `packs/`, where it passes over them, and the seal is of version 3: `a_fence_leaves_no_segment_among_the_cells`, and `a_fences_seal_is_newer_to_whoever_does_not_look_behind_it`.
  In the same run the release now leaves the term *sealing*. Given a term that was sealed with losses, it changed no copy, and this build then read every row.
- *A loss that was recorded between two fences stood for good,* since mending knew only a cell's first and last versions: `losses_that_were_recorded_between_two_fences_are_taken_back`.
  It showed in 5 of 80 runs of a random story, in which two nodes fenced a living, writing owner among late writes and bad caches, and the record came back at any moment. Since the mend, 160 such runs lost nothing and left no copy behind.
- *A cell whose segment had never landed became a loss,* if the sealer could not read the fence: the sealed record no longer listed it as unwritten. It now does while there are losses: `nor_of_one_that_never_landed_though_the_sealer_cannot_read_the_fence`.
- *So did a needless segment that had been removed,* [far beyond the log's end](hole_passes_for_the_end.md).

The test of a small budget passed whether or not the fence's writes waited their turn. It now also counts them: without the turn they took more than the node's share.

By reading only: a record that merely looks lost, behind a bad cache, gets a sound log fenced. That ends its term and deletes nothing, since each copy is read back or was written by us before the swap (rule 6), and readers find what the slot held (rule 4).
A copy that a late write overtakes loses its swap.

**A copy that was sent again.** The store's copy had no condition. A proxy that sent it again after the swap put the seal over what was set aside, which was then gone.
If the record was put back, the sealer followed that seal to itself, blamed a newer format, and left the term *sealing* for ever.

- *Fix.* The copy is conditional on the source's version, which the swap ends. No reply shows whether a store heeds that, so each copy follows one of a wrong version, which the store must refuse.
  A store that makes it counts as one that cannot copy. A seal that leads back to itself, as an earlier build may have left, is now a loss like any other: the term is sealed, its databases answer `DAMAGED`, and putting the copy back repairs them.
- *Test.* `nor_does_one_whose_copies_are_made_again_after_its_seals`, with a store that heeds the version and one that does not, and `a_seal_in_place_of_what_it_set_aside_is_a_loss_until_that_is_put_back`. Both failed before.
  `the_store_copies_an_object_only_while_it_has_the_version_that_is_named` is among the tests of any store.
  With a real node behind a proxy that garbled the log and later sent every copy again, the store refused them all and no row was lost. With `001e154` it made them, and the other database did not answer.
- *Cost.* One more request for each cell that fails its checksums. Nothing that is stored has changed.
- *What was rejected.* Copying by way of a second key needs no condition, but a proxy that repeats both copies in order defeats it.

**Attacked** a third time, in 2,000 runs of [a random story](hole_passes_for_the_end.md), about two thirds of which had one or two fences, with every copy sent again. Each deletion succeeded, and no fence lost a commit or made a loss of a whole log.
