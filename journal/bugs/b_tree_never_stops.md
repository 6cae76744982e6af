# b_tree_never_stops: a statement with thousands of cursors held its thread for seconds after it was stopped

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** Seventeen sets of statements were run on our SQLite alone, timing the longest gap between two calls of the progress handler. With 63,000 subqueries,
or a recursive trigger on a table with 300 indexes, it was 1.9 s when they were stopped after 5. Stopping a sort of four million rows took 1 s, as did sorting the keys of a large DELETE.
When a client hangs up, its statement is wound up on a shared thread.

**Cause.** The B-tree walks the list of all its open cursors to open one and to close one. Its loops counted no laps, nor did those of the sorter, of sets of row ids,
or of the code that cleans up after a statement.

**Fix.** `laps.patch` counts them too. So that work shares its thread, and a statement whose request has failed is abandoned within 2,048 laps. The gaps above are now under 20 ms.

What remains uncounted was listed from the compiler's call graph and the source: 90 functions that call themselves, the cycles among the others, and 18 `goto`s that jump back.
Those that neither count, burn fuel nor allocate were judged, mostly by what they are for, to pass once over one value or one tree. Three were attacked with large trees, and no gap reached 70 ms.

**Test.** `work_in_a_b_tree_is_stopped` in `crates/engine/tests/engine/runaway.rs`, which failed before the fix.

**Cost.** Under Cachegrind, in a small C program, once each: 3.9% more instructions for 3,000 small inserts, each compiled anew, and 13% more for loading, scanning and sorting 50,000 rows.

**Attacked.** Fourteen statements, among them `VACUUM`, `ALTER TABLE` and large sorts, were run 2,100 times in all, with random limits, in and out of transactions and savepoints, on warm and cold pages.
Some were dropped, or lost the bucket, in their midst. Each applied whole or not at all, the database went on serving, and it passed the integrity check after a failover. No sanitizer was used.
