# hoarder_cannot_be_read: a sleeping database with large kept replies was refused even a read

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** In the simulator, with a tenant that is nearly at its share: of two sleepers with the same rows, the one that had kept seven large replies got 429 for a `SELECT`. Replies expire only while their database is awake, so waiting did not shrink them.

**Cause.** A wake read all of the kept replies, although only a request that could write needs them.

**Fix.** If there is no memory for those in its layers, the wake leaves them unread. Reads go ahead. A request that could write, or that continues a transaction from before the wake, reads them first, and gets 429 until there is room or they have expired. Meanwhile checkpoints merge no layer.

**Test.** `a_sleeper_that_has_kept_large_replies_can_be_read_if_one_without_them_can`, in the simulator's `memory.rs`.

**Cost.** The first write after such a wake waits for one read of each layer. A writer's query that begins with `WITH` counts as a write here. Replies that are still in a dead owner's log must be replayed, so that wake needs the memory as before.

**Attacked.** Which requests could write was read from their first words, but FTS4's `SELECT optimize(f) FROM f` commits. That is now only a guess: one that turns out to write is rolled back, the replies are read, and it is sent again. The test has that case.

With every wake made to leave its replies unread, 500 seeds broke no rule, and the scenarios of the time failed only where they count round trips, so no key was seen to be lost. Three lesser faults were found, each with its test in `memory.rs`:

- A query that was refused bound its key without looking among the unread, and so could hide a write's record (`the_refusal_of_a_query_takes_no_key_from_a_write_whose_reply_is_unread`). It now reads them first.
- Damage among the unread replies made a deletion or a restore fail for as long as the database stayed awake (`a_database_whose_unread_replies_are_damaged_can_be_deleted`). It is now put to sleep, so that the next wake meets the damage.
- Replies that expired unread still forbade merges, and so stayed in the bucket under a quota (`replies_that_expire_unread_do_not_keep_layers_from_being_merged`).

Those three mends were attacked by reading only, for a way to bind or miss a key while its record lies unread, or after it has expired unread and a failover has set the age back. None was found.
