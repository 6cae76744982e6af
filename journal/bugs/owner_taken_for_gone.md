# owner_taken_for_gone: a database whose log could not be read was replaced behind a living owner

**Status:** fixed; open if a term loses both its record and the end of its log. **Kind:** lost data.

**How it showed.** As in [replaced_behind_a_lost_slot](replaced_behind_a_lost_slot.md), with one more fault: a firewall refused connections to the frozen owner, or its term's record was lost too.
The database was deleted, and the owner thawed and acknowledged a write to it.

**Cause.** A sealer left a slot that it could not read as it was, so *sealed* did not mean *fenced*. The replacement made up for that by guessing whether the owner lived.

**Fix.** The guess is gone, and a seal always fences ([the design](../../docs/design.md#lost-segments) has the argument). Before an owner may use a slot, its record announces the version of the old segment there.
A sealer that cannot read the slot swaps a seal in on that version, which wins only if the slot is free, and so destroys nothing. An owner that replaces any other version
counts its segment only after it has found its term still open. Nothing here rests on a clock.

With the term's record the announcements are lost too. If a slot that may be free is then also unreadable, the replacement gets `DAMAGED`, which names both objects.

The simulator's check of P3 had excused an owner for one read lease after a seal with losses. It excuses nothing now.

**Test.** `nor_does_one_that_is_behind_a_firewall_that_refuses_connections`, `nor_does_one_whose_term_has_lost_its_record` and `a_deposed_owner_commits_nothing_in_a_slot_that_its_sealer_could_not_read`
in the simulator's `garbling.rs` failed before. `nor_does_one_whose_cells_are_not_as_it_announced` fails without the owner's look at its record.

**Cost.** Format: an open term's record has one more field, of up to 480 versions, or about 18 KB on S3. It is the last, and earlier builds pass over it, so the version stays. A term that such a build holds or seals is not fenced in this way.
Speed: one small read for each write to the log that was left in doubt, for which a watermark waits up to 0.3 s, and one more read for a segment whose cell held something unexpected.
Availability: if a term's record and the end of its log are both unreadable, and the log had gone round, an operator must put one back or remove the damaged segments before the term's databases can be replaced.
In return a silent owner no longer holds up a replacement.

**What failed.** At first the owner only looked at its record, and did not settle its doubts beforehand. A spell of lost replies then came back a round later as commits of four round trips, which a test forbids.
Saving an unreadable object elsewhere and sealing over it was rejected: if the fault is a cache's, what is saved is the bad copy, and the only good one is destroyed.

**Attacked.** With the term's record removed, and the first 32 cells of its ring too, the log looked empty. Only those cells were sealed, and the thawed owner acknowledged a write to the deleted database.
Now every cell is read, and a first round is sealed to the ring's end, which costs such a replacement up to 512 reads and writes: `nor_does_one_whose_log_has_lost_its_start_too`, which failed before.
In the simulator those seals made the term's own seal take 97 s once its record was put back, which is [mended](hole_passes_for_the_end.md). By reading, they replace no segment.
Real nodes of this build and of the first of version 2 sealed each other, with announcements in the record, and lost nothing. Renewals on a narrow route were not tried.

**What is left.** Both need the term's record to be lost, and have a test that is expected to fail.

- If the end of the log is unreadable too, the database cannot be replaced until an operator removes those objects: `a_database_whose_term_has_lost_both_its_record_and_its_log_is_deleted`.
  Only a write over them could fence the owner, and each may be the only copy of another database's commits. The earlier build allowed the replacement, and lost a write by it.
- If a whole window of segments was removed from the end of a log that has gone round, its owner is past the seals: `nor_does_one_whose_log_has_lost_its_end_too`.
  Sealing further would replace old segments, and without the watermark nothing says that they are needless. Refusing would leave no way out of the first case, whose remedy is such a removal.
