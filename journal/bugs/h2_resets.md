# h2_resets: one connection with no token filled a node with unread resets

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** A client sent malformed HTTP/2 requests and read nothing. The node reached three times `--memory-mb`.

**Cause.** The library queued a reset for each, its limit was off, and nobody was charged.

**Fix.** While a connection's writes are blocked, each frame that it sends is charged to it as an answer that may be waiting ([unfinished_heads](unfinished_heads.md)). The library's limit is on again, as a second bound.
It is high, because it counts for a connection's whole life, and reaching it fails all of a proxy's requests. The usual 1,024 on each of thousands of connections would not have bounded the node either.

**Test.** The script, and `frames_are_charged_while_their_answers_cannot_be_written`.

**Cost.** None beyond that of the meter.

**Attacked.** By reading, for other frames that are answered, which the meter counts alike. Its Rust tests fail with the fix undone.
