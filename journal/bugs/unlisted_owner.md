# unlisted_owner: an owner whose entry in `members/` was removed acknowledged writes to a deleted database

**Status:** fixed; open until the owner has missed its entry. **Kind:** lost data.

**How it showed.** In the simulator a living term's entry was removed, and its database's record was damaged. A node that started later deleted the database. The owner went on serving the old tables, and acknowledged a write to them.
Without the damaged record, the two nodes merely did not know of each other.

**Cause.** Where a record is lost, a deletion or a restore asks every member whether it holds the database. The entry was written once, so a later node had nobody to ask.

**Fix.** A node that misses its own term in a listing of the members, which it makes every 5 s, writes the entry again. At worst that lists a term which has been swept, and it is swept once more.

**Test.** `nor_behind_that_of_an_owner_whose_entry_among_the_members_was_removed` in the simulator's `salvage.rs`, which failed before.

**Cost.** One write after a listing that lacks the entry.

**What is left.** That takes up to 5 s, or as long as the owner is frozen. To meet the bug, a new node must start and replace the database within that time, with both objects lost. A store that leaves the entry out of all that node's listings does the same.
`nor_before_that_owner_has_missed_its_entry` is expected to fail.

**What failed.** Only weighed: finding owners by `terms/` instead. That has a record for every term there ever was, and one that never joined looks open for good, so each such deletion would read them all and seal some.
