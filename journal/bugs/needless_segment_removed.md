# needless_segment_removed: the removal of an old segment put all of a node's databases out of reach for good

**Status:** fixed for a shutdown; open after a crash, where only an export saves them. **Kind:** lost data.

**How it showed.** Since the fix of [last_segments](last_segments.md), an empty cell is a loss. If it had held only a needless segment, no segment exists that would mend it. Every
commit was in the bucket, and neither a node nor `export --bucket` would read one. That happened even when the node was shut down in order.

**Cause.** An owner that sealed itself did not use what it knew, and nothing could read past a loss.

**Fix.** An owner that shuts down publishes, with its swap to *sealing*, that nothing has landed in its free slots. So no sealer misses their cells. And
`export --bucket --allow-older` reads past a loss, up to the first commit that is missing. The file can be imported over the stopped database.

**Test.** `needless_segments_that_were_removed_are_not_missed_when_their_owner_shuts_down` and `a_database_that_a_loss_stops_for_good_can_be_saved_from_the_bucket`. Both failed before.

**Cost.** About a kilobyte in one write of the term's record. If that swap loses to the owner's own last renewal, the list is not published.

**What failed.** After a crash the error must stay. A segment is acknowledged as soon as it lands, even if the 31 before it have not, so the bucket is the same byte for byte whether
the removed object was an old segment or a new one. Putting the old one back shows no more, since a backup taken a moment earlier holds it in both cases.

**Attacked.** By reading only. The list is made after the log has been renounced, and a cell is marked as landed before any commit in it is acknowledged. So no listed cell holds an acknowledged commit. A swap that loses drops the list, and every rescuer reads the same one. An export past a loss still stops at a database's first missing commit. Nothing was found.
