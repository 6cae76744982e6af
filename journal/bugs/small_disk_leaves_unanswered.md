# small_disk_leaves_unanswered: with a small disk and few reads, requests time out

**Status:** open. **Kind:** broken promise (D1, D30). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** With a disk for a quarter of the active data, and the bucket's reads at their limit, some requests went unanswered.

**Cause.** Each miss is a read of the bucket.

**Test.** `so_are_they_with_a_disk_for_a_quarter_of_them`, in the simulator's `cold_pages.rs`, is expected to fail. Its twin with a large disk passes.
