# listing_is_no_look: after a deletion's 504 the listing still had the database, and then the deletion landed

**Status:** open. **Kind:** wrong answer. **Found by** a tester of the core.

**How it showed.** With real nodes, the bucket held writes of records for 24 s. A `DELETE` got 504 at 20 s, and `GET /db` then listed the database. Four seconds later it was gone.
The listing was true when it was made. But whoever takes it for the look that settles a 504 thinks that the deletion has failed.

**Cause.** A swap that has been sent may land at any time. SQL and `GET /db/NAME` go to the owner, which waits for it, or to a successor, whose claim makes it lose. A listing reads the record and does neither.
Nor do `GET /db/NAME/record` and the commands that read the bucket, which by design ask no owner and write nothing.

**Test.** `a_deletion_that_a_listing_does_not_show_after_its_504_never_applies` in the simulator's `inspecting.rs` is expected to fail.

**What failed.** A build asked the owner of every database that has one, and passed that test. But with one node of three frozen, a listing then waited for the failover, and claimed all 22 of that node's databases.
After a restart of the fleet it would spend up to 60,000 writes, when [there are none to spare](restart_claims_late.md). To be right it would also have to fail whenever one owner cannot be asked, which is when operators need it.
That is worse than the bug, so it was taken out. Any fix must do as much, since only the owner's answer or a claim settles a swap.
