# seek_holds_thread: a read-only token held the request threads for seconds

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** The seek of [seek_never_stops](seek_never_stops.md), with values too small to be offloaded at once, made a neighbour's writes take 5 s and
could get the node sealed.

**Cause.** The same uncounted loop. A request also stayed on the shared threads for four ticks, however long they were.

**Fix.** The loop is counted, and one tick of 100 ms is enough to offload a request.

**Test.** `a_seek_with_a_wide_key_of_long_texts_is_stopped` in `crates/engine/tests/engine/sqlite.rs`, and
`a_request_leaves_the_shared_thread_after_one_very_long_tick` in `runaway.rs`. Both failed without their fixes.

**Cost.** A request whose thread the system leaves waiting for 100 ms is offloaded too, and finishes at low priority.

**Attacked.** See [seek_never_stops](seek_never_stops.md).
