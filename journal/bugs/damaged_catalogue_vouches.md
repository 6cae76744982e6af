# damaged_catalogue_vouches: a record that cannot be checked against a damaged catalogue is believed

**Status:** fixed for as long as the feed has the later commits, and open with a guard if it does not. **Kind:** lost data, if something else changes the bucket twice. **Found by** [an independent tester](../testers-of-tickets-and-times.md).

**How it showed.** A part of the catalogue was garbled, and a sleeper's record was set back. A read answered 200 with the older state. With the record and its marker removed instead, a listing answered 200 without the name, which itself answered `DAMAGED`.
A head that was removed, empty or another part's did the same, and so did runs that were removed, garbled or cut short.

**Cause,** going by the manual. Databases that have records are served while their part is damaged, so that the damage stops few. The manual's limits name only a part that is set back or made anew, which no node can see. Here the node can.
`roost upgrade` then enters the older record in the new part.

**Fix.** [The feed stands in](../catalogue.md#a-damaged-part) for a damaged part: in a wake, a sweep, a repair, a backup and an export, and when the part is made anew. A listing that needs the part answers `DAMAGED`.

**What is left** is a database whose later commits are all older than the fleet's history and ten minutes, or are in batches that are damaged too. Its logs, its history and the feed have then dropped them.
If the database is small enough to live in its record, the damaged part was the last object that knew of them. So the bucket equals one in which the part is damaged and the record was never set back, and a node must treat both alike.
It can serve both, or refuse both until the part is made anew, which ends in serving the same record. The same goes for a name whose record and marker are removed, once the part has been made anew.
A larger database may have left layers of a later epoch. Nothing looks for those.

**That proof does not cover commits which the feed never had,** and they have none. History or a log may still hold them, and nothing looks there:

- Those from before the upgrade to format 5, or from before the feed was begun anew. The last sweep of the term that made them enters them, if it comes later.
- Those whose entry in the feed hangs while their database gets another home. The home that made them refuses the older record.

**The guard** is that every node which meets the part reports it, which pages. An operator can then look for what changed the bucket, and compare it with a backup.

**Test.** The script of this name, also with `listed`, and the scenarios on the feed in `catalogue.rs`. Five of those are expected to fail, and show what is left:

| case | its control, which passes |
|---|---|
| An older record whose later commits the feed has forgotten | The feed still has them |
| A removed name that the feed has forgotten, once the part is made anew | The same after one minute, in place of twenty |
| A commit from before the upgrade; from before the feed was begun anew; whose entry hangs | The same three with a sound part |
