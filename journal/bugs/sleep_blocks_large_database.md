# sleep_blocks_large_database: a large database answered nothing for 30 s as it fell asleep

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A write to a database of 2.4 GB, sent just as it was being released, waited for 28 s with no fault anywhere.

**Cause.** A release closed the database and then merged its layers, which for such a database meant [most of it](merge_outgrows_node.md).

**Fix.** A release or a handover merges at most 8 MB. If a larger merge is due, the database is first checkpointed while it is still open, and falls asleep a second later.

**Test.** `a_large_merge_is_done_before_the_database_is_closed_for_its_sleep`, in the simulator's `merges.rs`. It fails without the fix.

**Cost.** One more write of the record, for those sleeps alone.

**What failed.** Two simpler rules were weighed and not built. A checkpoint before every sleep doubles the writes of all sleeps. The limit of 8 MB alone would never merge a database that is checkpointed only when it sleeps, as most are.

**Attacked.** Two simulated databases grew to about 50 and 60 MB in hundreds of small steps, were then updated in place, and were checkpointed only as they fell asleep. They never had over six layers.
