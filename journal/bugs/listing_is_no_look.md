# listing_is_no_look: after a deletion's 504 the listing still had the database, and then the deletion landed

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the core.

**How it showed.** With real nodes, the bucket held writes of records for 24 s. A `DELETE` got 504 at 20 s, and `GET /db` then listed the database. Four seconds later it was gone.
The listing was true when it was made. But whoever takes it for the look that settles a 504 thinks that the deletion has failed.

**Cause.** A swap that has been sent may land at any time. SQL and `GET /db/NAME` go to the owner, which waits for it, or to a successor, whose claim makes it lose. A listing read the record and did neither.
Nor do `GET /db/NAME/record` and the commands that read the bucket, which by design ask no owner and write nothing.

**Test.** `a_deletion_that_a_listing_does_not_show_after_its_504_never_applies` in the simulator's `inspecting.rs`. Its `listings.rs` stalls each round trip of a deletion, a fork, an import and a first use in turn, with the owner alive and dead.
Without the fix the deletion and the first use fail. Forks and imports passed already, since their target has a void record with an owner, about which a listing always asked.

**What failed.** A build asked the owner of every database that has one, and passed that test. But with one node of three frozen, a listing then waited for the failover, and claimed all 22 of that node's databases.
After a restart of the fleet it would spend up to 60,000 writes, when [there are none to spare](restart_claims_late.md). To be right it would also have to fail whenever one owner cannot be asked, which is when operators need it.
That is worse than the bug, so it was taken out. We concluded that any fix must do as much. That was wrong: it need do so only for names that the bucket shows to be in doubt.

**Fix.** Whatever creates or deletes a database takes two writes, and the second is sent only if the first landed before the deadline (`timeline::existence`). A listing asks the owner where it sees only the first.
If the owner does not answer, the page ends there. It used to list the name, which was a guess.

| where a deletion could be announced | why, or why not |
|---|---|
| in the memory of the owner, or of its peers | A frozen node cannot be asked, a restart forgets, and `--bucket` sees nothing. |
| among the term's GC intents | Publishing takes up to a second, and every merge would look like a deletion. |
| in a new field or key | It changes a stored layout. |
| as `replaced` one past `txid` | A sweeper would take the deletion as done, and erase live commits from a dead term's log. |
| **as a revision that is a multiple of 100,000** | Revisions need only rise. Any claim or checkpoint withdraws it, even one by an earlier build. |

Only the last was built. The announcement rewrites the stored record and is no checkpoint, which could write 256 MB that are about to be deleted.

A name's first use had the same bug, for `GET /db/NAME` too: its claim landed after the 504, and left an empty database. It already took two writes, the claim and the creation marker, so the marker now decides.
No claim can make a late marker lose. So a successor that finds none writes its own, and the first to land wins. Merely voiding the record would leave a moment in which a listing sees the late marker, and the database then disappears.
A claim that borrows commits writes the record as it found it, and at first left the marker's verdict out. If its node then died before a checkpoint, the sweep brought an abandoned creation back as an empty database. That claim now writes the verdict too.
Making every database exist only from its first page would be simpler, but breaks "its first use creates it", and would have a listing ask about every database that has had no checkpoint.

**Cost.** A deletion takes one more read and one more write, to the same key, so on a store that allows one write a second to a key it takes a second longer. A read that creates its database waits for the marker.
A listing reads the marker of each database that has had no checkpoint. A commit costs no more.

**What is left.** The deletion of a damaged database is [not always announced](look_does_not_settle_a_504.md), since its record may be unreadable. A listing still asks about a database that was made again after a deletion, or under a quota, until its first checkpoint.
