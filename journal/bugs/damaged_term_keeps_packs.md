# damaged_term_keeps_packs: deleted rows stayed in the log of a dead term that could not be swept

**Status:** fixed; open for a pack or a lost segment whose index is damaged, or whose damaged commits a database still needs. **Kind:** deleted data that stays. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** In the simulator a database was deleted, its node crashed, and the term's record was damaged. The deleted rows were still in a pack after the time by which they should have gone.
A lost segment did the same, and so did a damaged record of any other database in that log.

**Cause.** A dead term's log is kept while any damage stops its sweep, since a repair needs it. Nothing took the deleted database out of it.

**Fix.** From the time of the last sweep on, the sweeper reads the records of the databases in such a log. Commits that came before their database's last replacement are [blanked where they lie](../../docs/internals/design.md#garbage) in the packs,
and in the segments if the term is sealed. Their overflow objects are deleted. A term whose record is lost cannot be sealed, so if a segment holds any it is [fenced](owner_taken_for_gone.md). That sets its segments aside, where they are blanked as packs are. A pack whose index is damaged no longer keeps the sweep from searching for layers.

An object that is itself damaged is erased from if nobody needs the damaged part. A label is taken from the index. Damaged commits are blanked if their database's record has moved past them, which is the evidence on which a sweep drops them.
So what is written back depends on no byte that failed a checksum. The object is then whole, a loss in it is mended, and the next sweep finishes. A segment that cannot be erased from gives way to a seal, if its slot is not lost and the packs are whole.

**Test.** In the simulator's `deletion.rs`: `deleted_data_leaves_the_packs_of_a_term_whose_record_is_damaged`, `deleted_data_leaves_a_log_that_is_kept_for_another_databases_damaged_record` and
`a_term_whose_record_is_put_back_gives_all_but_what_was_erased`. `deleted_data_leaves_the_segments_of_a_term_whose_record_is_damaged` is for the fence. The last three repair the damage afterwards, and read every other database back.
For damaged objects: `deleted_data_leaves_a_pack_whose_label_is_damaged`, `deleted_data_leaves_the_segments_beside_a_pack_that_is_lost`, `a_lost_segment_goes_once_the_database_that_it_stopped_is_deleted` and
`a_damaged_segment_that_nobody_needs_goes_from_a_log_that_is_kept`, which all failed before. `a_lost_segment_stays_as_it_is_while_its_database_waits_for_a_repair` and `an_eraser_behind_a_bad_cache_destroys_no_other_databases_commits` pin what it must not do.

**Cost.** Only while a log is damaged: two reads of each of its objects and one of each database's record, every two minutes, and once the writes of a fence. An older build's `verify` takes a blanked commit for damage.

**What is left.** A pack or a lost segment stays as it is while a database needs a damaged commit in it, until that database is repaired, deleted or restored. If its index is damaged it stays until it is put back or removed,
and so do the overflow objects to which only it points. `deleted_data_leaves_a_pack_that_is_damaged` is expected to fail.

**Why no fix is possible while a database needs it.** [A bad copy in a cache](bad_copy_called_damage.md) can give every reply that real damage gives. Then the store holds that database's only commits, sound, in one object with the deleted rows.
No node can read those commits, and the store copies only whole objects. So whatever removes the rows destroys acknowledged commits.

**What failed.** The first version wrote damaged bytes back, and so would have done just that.
Removing an unsealed term's segments would stop all its databases for good, since its sealer must take each empty cell for a loss.

Without an index nothing says whose commits an object has. It is needless once no record names its term, so a build listed and read every database's record, and removed the packs if none did. With all twelve databases deleted, the pack went.
But that takes a listing for proof of absence. Behind a bad cache and with short listings, it destroyed a sound pack that twelve databases needed, in 12 of 20 seeds. It also reads three million records for each attempt. It was taken out.
The term's serial numbers cannot replace the listing: they do not name their databases, and leave out all that happened since its last renewal. No fix is left to try.

**Attacked.** The eraser never looked at a bundle's label. With another term's pack in a pack's place, it followed that one's pointers, and deleted the overflow object of a live commit, so putting the right pack back repaired nothing.
It also took such a pack for whole. Now it passes over a bundle that belongs elsewhere (`nothing_is_erased_on_the_word_of_another_terms_pack`).
A reader that had a database's record from before its deletion met the blanks, and reported damage. It now reads the record again (`a_reader_whose_commits_are_erased_under_it_reads_the_record_again`).

In a build that erased before every sweep, 200 seeds made 1,101 erasures and kept every promise. One of the checker's rules had to be off for that, since a seal then takes the place of a segment above the watermark:
a sealed log's bytes do change, though no commit that a record needs does. With that rule on, and the scrubber hurried too, 19 seeds broke it, and in one more the garbage went late, which was not traced.

By reading only: mending reads only lost slots, which are never erased; a name that is used again goes on counting its transactions; and a blank cannot be decoded as a commit.
So an older build gives no wrong answer and deletes nothing for one. It reports damage in those same two places, in a log that is damaged already, and the format's version stays.

The fence was [attacked](owner_taken_for_gone.md) with real nodes and in the simulator: the eraser of an earlier build destroyed the segments that it had set aside. They now lie among the packs, and are blanked with them even if their slot is lost.
By reading only: the eraser fences nothing for a record that is denied but listed. A bad cache that hides a term's record from a node for six minutes can make it fence a living term, which costs a failover and no commit.

The erasure from damaged objects is newer than these attacks. Its first version blanked a damaged commit on the word of a record that a later commit in the same log contradicted. That is an older copy,
and the repair needed the commit (`no_damaged_commit_is_erased_on_the_word_of_a_record_that_the_log_contradicts`, which failed before). A second reader found nothing more, by reading only.

**A sceptic's verdict** on the argument that no fix is possible: it holds for what Roost asks of every store, which is opaque versions and copies of whole objects. Two of its premises are not true of every store.
Where a version is the MD5 of the bytes, as on S3 without KMS, a write on condition of the MD5 *of what was read* wins only if the damage is really in the store, and could safely write it back beside the blanks.
And Azure can copy any range within the store, and S3 one of 5 MB or more. Neither was built. The first does nothing behind a bad cache, or where bytes rot under their old version, and the second nothing on other stores. So either would narrow the case, and neither close it.
