# on_after_a_late_read_ignored: an `ON` that was meant is taken for one that only puts the default back

**Status:** fixed, but for a remnant with a proof. **Kind:** wrong answer. **Found by** an independent tester of the fixes, before they were released.

**How it showed.** A stream read `PRAGMA foreign_keys` after an `OFF` that SQLite had ignored, and sent `ON`. Its `DROP TABLE` then left orphans where a file cascades.
And a stream that had read the pragma, and sent `OFF` and `ON`, had its cascading `DELETE` refused while another stream of that caller had a lone `OFF`.

**Cause.** [The rule for Knex](knex_rebuild_deletes_children.md) kept one bit, which did not say whether the read or the `OFF` had come first. And it made such a stream like one that had said nothing.

**Fix.** A baton has two bits for the three steps of such a tool: the read, an `OFF` after it, and the `ON`. A tool reads before it changes the setting, or it would have nothing to put back. So an `ON` counts if no `OFF` has followed the read.
One that does put the default back is discounted only for `DROP TABLE`. As after any `ON`, another stream's `OFF` is not meant for it.

**What is left, and why.** A program may read the pragma, send `OFF`, send `ON` whatever it has read, and drop a parent. On a file that cascades. Knex sends the same four statements to Roost, and on a file it sends no `ON` and keeps the children.
The node gets the same bytes from both, so one of them gets another outcome than on a file. To refuse the `DROP` would fail both. Rows that stay can still be deleted, so Knex has its way.

**Tests.** `tests/repro/on_after_a_late_read_ignored.py` and `restored_on_is_refused.py`. In the engine's `foreign_keys.rs`, `a_drop_reaches_children_only_if_its_own_stream_said_on`, which also pins what is left, and `another_streams_off_stops_no_cascade_of_a_stream_that_has_put_the_default_back`.

**Cost.** None.
