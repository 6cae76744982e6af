# unfinished_heads: a stranger filled a node with HTTP/2 heads that never ended

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** 7,680 connections each sent 2 KB of a head, which the library held as over 100 KB.

**Cause.** Nothing that the HTTP/2 library held was charged to anyone.

**Fix.** A meter (`api/src/accept/http2.rs`) follows the frames' headers in both directions. It charges the connection for its buffers, an unfinished head, the most streams that it has had, its resets and its unread answers. Each poll reads only so much, so
requests cannot pile up inside the library. When connections hold a quarter of the ledger, the largest holder's are cut ([streams_cut](streams_cut.md)). TLS handshakes and WebSockets with no hello are charged in the same way.

**Test.** `a_head_is_charged_until_it_ends_however_its_bytes_are_cut`.

**Cost.** An HTTP/2 connection is charged at least 32 KiB, so a node holds fewer idle ones: about four for each MiB. Each frame's header is looked at once more.

**What failed.** The first meter missed [pinned_buffers](pinned_buffers.md).

**Attacked.** The same attack worked one layer down: [tls_buffers](tls_buffers.md). Its Rust test fails with the fix undone.
