# returned_pages_stay: pages that a database had given back stayed in the bucket, outside its quota

**Status:** fixed; open in format 3 if memory is short, and for large databases whose owner dies first, until the database is next used. **Kind:** broken promise. **Found by** the check of the promises.

**How it showed.** With real nodes, a database of 40 MB was emptied and vacuumed. It was charged 64 KiB, and its record went on naming the 40 MB layer through sleeps and wakes. So a tenant with a quota of 45 MiB held 162 MB after four such databases.

**Cause.** Layers were merged only by a checkpoint that had too many pages for the record, which a database that has shrunk may never have. One live page or idempotency record keeps a layer. And an import's slices were never merged.

**Fix.** Any checkpoint but a handover's merges if that drops over 160 KB of pages beyond the database's end, and more than it rewrites. The topmost slice can be merged once it is mostly garbage.
A database that has shrunk, and has more in its layers than a release may merge, is checkpointed before it sleeps.
A sweep wakes a database whose layers have over three times its pages, so that its next sleep merges. In format 4 a checkpoint that leaves it so has a visitor do the same.

**Test.** In the simulator's `garbage.rs`: `the_pages_that_a_database_gives_back_leave_the_bucket`, `so_do_those_in_a_slice_of_an_import` and `so_do_those_beside_more_pages_than_a_release_may_merge`, which all failed before, as did `so_do_those_whose_owner_dies_first`. No test has a visitor do it.

**Cost.** Such a merge writes less than it frees. A large database that has shrunk pays one more write before its sleep.

**Limits.** In format 3 a merge is still left for later if memory is short, and a sweep cannot count the pages of a layer that has a key table. The sleep after such a wake merges no more than a release may, and a database that has kept a third of its pages is not woken. The pages then stay until it is next used.

**What failed.** A first version also counted pages that had only been overwritten. Those are within the size that the quota charges, so that made merges for nothing.

**The test of what is left.** `so_do_those_whose_owner_dies_after_it_has_given_back_only_half`, in the simulator's `garbage.rs`, is expected to fail.
