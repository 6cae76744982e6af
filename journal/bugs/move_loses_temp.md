# move_loses_temp: a handover gave a stream with TEMP tables an error, though moves promise none

**Status:** fixed. **Kind:** broken promise. **Found by** the review of `b536d18`.

**How it showed.** Streams that used a TEMP table ten times a second got `STREAM_EXPIRED` when a node joined.

**Cause.** A move waited only for requests and transactions.

**Fix.** No move is planned for a database while a stream has TEMP objects there, and one under way is called off. A deadline would have brought the error back, so the only bounds are the stream's own: its close, five idle minutes, or the database's sleep. A node that stops does not wait.

**Test.** `a_stream_with_temp_objects_puts_a_move_off_until_it_is_closed` in the simulator's `handover.rs`, seen to fail without the fix.

**Cost.** Such a database is served away from its home, and cannot be moved for its load, for as long as the stream is in use.

**Attacked.** By reading. A drain seals the term and hands nothing over, so no stream can delay it. Even a read-only token can keep its own database from being moved for as long as it likes, as it already could with overlapping transactions.
