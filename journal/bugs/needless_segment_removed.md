# needless_segment_removed: the removal of an old segment put all of a node's databases out of reach for good

**Status:** fixed for a shutdown; [closed as a limit](../../docs/internals/damage.md#limits-of-the-assumptions) after a crash, where only an export saves them. **Kind:** lost data. **Found by** an attack on the fix of [last_segments](last_segments.md).

**How it showed.** Since the fix of [last_segments](last_segments.md), an empty cell is a loss. If it had held only a needless segment, no segment exists that would mend it. Every
commit was in the bucket, and neither a node nor `export --bucket` would read one. That happened even when the node was shut down in order.

**Cause.** An owner that sealed itself did not use what it knew, and nothing could read past a loss.

**Fix.** An owner that shuts down publishes, with its swap to *sealing*, that nothing has landed in its free slots. So no sealer misses their cells. At first the list was dropped if that swap lost to the owner's own last renewal, and now it is kept. And
`export --bucket --allow-older` reads past a loss, up to the first commit that is missing. The file can be imported over the stopped database.

**Test.** `needless_segments_that_were_removed_are_not_missed_when_their_owner_shuts_down`, `nor_are_they_when_a_renewal_is_under_way_as_it_shuts_down` and `a_database_that_a_loss_stops_for_good_can_be_saved_from_the_bucket`. All failed before.
`nor_are_they_when_it_crashes` shows what is left, and is expected to fail.

**Cost.** About a kilobyte in one write of the term's record.

**Why no fix is possible.** Take any protocol, with any format. Let S be the keys that an owner writes between taking a commit and acknowledging it. In one history the owner crashes just before those writes, and every key of S is then removed.
In another the writes land, the commit is acknowledged, the owner crashes, and every key of S is removed. The two buckets are the same byte for byte, so a successor does the same in both. If it serves the database, it loses an acknowledged commit unnoticed in the second.
So it must stop, and in the first it then stops a database that lacks nothing. Here S is the next cell of the ring, and the first history is this bug. More writes for each acknowledgement make S larger, and change nothing else.
Putting the old segment back shows no more, since a backup from a moment before holds it in both. Nor do the [announced versions](owner_taken_for_gone.md), which are written earlier, or a peer, whose last news is older than the writes. Of the two failures the error is the lesser, and an export gives every row. No fix is left to try.

**Attacked.** By reading only. The list is made after the log has been renounced, and a cell is marked as landed before any commit in it is acknowledged. So no listed cell holds an acknowledged commit. Every rescuer reads the same list. An export past a loss still stops at a database's first missing commit. Nothing was found.
A second reader checked the argument that a crash allows no fix, and found it sound. A list that is kept across a lost swap stays true, since the log was renounced before it was made.
A third checked it for any protocol, and it stands as far as the bucket is the only witness. The second history needs only that nothing outside S was written after the commit was taken, which a crash allows.
A protocol that told a peer before each acknowledgement would tell the histories apart only while that peer lived, and the peer may crash with the owner.
