# heads_refused_at_once: a request with no memory for its head got 429 without the usual delay

**Status:** fixed. **Kind:** wasted work under overload. **Found by** a run of `tests/audit/greed.py`.

**How it showed.** In `greed.py everything`, whose clients retry at once, up to 3,441 refusals in a run came in under a second. One run had 25,962 refusals in all, which were not timed. The calm tenant was answered within 0.9 s in each.

**Cause.** A request is charged to its tenant when its head has come. If the tenant or the database was past the threshold, the refusal was sent as soon as the body had been discarded.
So was that of a transfer which had room for its head and none for its buffers. Only SQL had the delay.

**Fix.** Every refusal for memory over HTTP waits until its request is 1.2 s old, which is the least that SQL's do. Its body is dropped first.
A refused head is paid for by its connection, and a crowd of them could get a proxy's cut. So a node lets 512 wait over HTTP/2. The streams of any more are refused as surplus ones are, and only the frame that says so waits.

**Test.** In `full_memory.rs`, `a_head_that_is_refused_is_told_no_sooner_than_any_other` and `nor_is_one_over_http1_or_a_transfer_that_is_refused_later` for the delay,
and `only_so_many_refused_heads_wait_on_a_connection_that_others_share` for the bound. Each fails without its part.
On real nodes `greed.py everything` then held, with 1,372 refusals in all.

**Cost.** Up to 2 MiB of what connections may hold, and 4 KiB for each one of HTTP/1 that waits. Past the 512, a client gets REFUSED_STREAM after 4 s where it got a 429.

**What failed.** Nothing.

**Attacked,** by reading. REFUSED_STREAM takes the place of a 429 only for a request that was refused already. A head whose tenant is within its share is never refused, since its connection pays for it, so a calm tenant on the same connection gets neither.
Both say that nothing has run, and the reset was already documented for floods. Anyone who is over its share can hold all 512 places with slow bodies, which changes only how others that are over theirs are told.
A connection has 131,072 streams, and each of these keeps one for 4 s at its client, as a surplus one does.
