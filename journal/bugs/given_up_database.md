# given_up_database: a failover replayed the old commits of a name that had been given up

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** A database's record and marker were removed, as the documents describe, and the name was used again on the same node. When that
node died, its successor served the old rows in place of new, acknowledged ones.

**Cause.** The name began again at epoch 1, and the term's packs still held commits of that name and epoch. A replay tells commits apart by nothing
else.

**Fix.** `wal/epochs.rs` remembers each name's last epoch for as long as a pack or a segment of the term can hold its commits, and every claim goes
above it. That is every claim, and not only a creation: the name may be made again elsewhere and come back, or its record may have been set back.

**Test.** `a_name_that_was_given_up_never_gets_its_old_commits_back` in the simulator, and the unit test beside the code.

**Cost.** A table entry for each database that the term has held in the last minutes, and one pass over it for each pack. Such a name's epoch may skip
numbers.

**Attacked.** By reading: a replacement of a damaged database leaves it with no owner, so the next claim still goes above the remembered epoch.
