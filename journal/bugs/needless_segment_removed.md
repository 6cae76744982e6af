# needless_segment_removed: the removal of an old segment put all of a node's databases out of reach for good

**Status:** fixed for a shutdown; open after a crash, where only an export saves them. **Kind:** lost data.

**How it showed.** Since the fix of [last_segments](last_segments.md), an empty cell is a loss. If it had held only a needless segment, no segment exists that would mend it. Every
commit was in the bucket, and neither a node nor `export --bucket` would read one. That happened even when the node was shut down in order.

**Cause.** An owner that sealed itself did not use what it knew, and nothing could read past a loss.

**Fix.** An owner that shuts down publishes, with its swap to *sealing*, that nothing has landed in its free slots. So no sealer misses their cells. At first the list was dropped if that swap lost to the owner's own last renewal, and now it is kept. And
`export --bucket --allow-older` reads past a loss, up to the first commit that is missing. The file can be imported over the stopped database.

**Test.** `needless_segments_that_were_removed_are_not_missed_when_their_owner_shuts_down`, `nor_are_they_when_a_renewal_is_under_way_as_it_shuts_down` and `a_database_that_a_loss_stops_for_good_can_be_saved_from_the_bucket`. All failed before.
`nor_are_they_when_it_crashes` shows what is left, and is expected to fail.

**Cost.** About a kilobyte in one write of the term's record.

**What failed.** After a crash the error must stay. Take two histories that agree until the owner is about to send a segment. In one it crashes first, and the old segment is removed from that cell.
In the other the segment lands, its commits are acknowledged, the owner crashes, and the new segment is removed. One write is all that an acknowledgement waits for, so the two buckets are the same byte for byte, whatever the format.
To serve the database in the first is to lose commits unnoticed in the second. The [announced versions](owner_taken_for_gone.md) do not help, since an empty cell has no version.
Putting the old segment back shows no more, since a backup taken a moment earlier holds it in both cases. Only a second write for every acknowledgement could tell them apart, and then the removal of both would not be noticed.

**Attacked.** By reading only. The list is made after the log has been renounced, and a cell is marked as landed before any commit in it is acknowledged. So no listed cell holds an acknowledged commit. Every rescuer reads the same list. An export past a loss still stops at a database's first missing commit. Nothing was found.
A second reader checked the argument that a crash allows no fix, and found it sound. A list that is kept across a lost swap stays true, since the log was renounced before it was made.
