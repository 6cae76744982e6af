# pinned_buffers: a byte that HTTP/2 kept held on to the whole buffer that it was read into

**Status:** fixed. **Kind:** security, crash. **Found by** an attack on the fix of [unfinished_heads](unfinished_heads.md).

**How it showed.** An attack on the first fix of [unfinished_heads](unfinished_heads.md) put filler between small frames. With entries for the table of headers, 600 connections took a node of 512 MB to 460 MiB. With one-byte pieces of imports that waited for a turn, three took it to 549.

**Cause.** The library keeps slices of its read buffers, and nothing outside it can tell which are still kept.

**Fix.** The meter works out the most that could be pinned. An honest connection that has carried much looks the same, so this counts in full only against strangers. Against others it counts once the process has thirteen sixteenths of its memory resident.

**Test.** `what_is_only_suspected_gets_a_connection_cut_once_the_process_is_near_its_limit`, and the script, in both variants.

**Cost.** A node that is that near its limit may cut an HTTP/2 connection on which an import is waiting. It also [cut long-lived ones](suspected_connections.md). A client with a token can take a node that near.

**Attacked.** By reading. Any HTTP/2 connection that has carried 2 MB is suspected in full, so the cost above falls on ordinary long-lived ones. Its Rust test fails with the fix undone.

**Since then,** bodies are [copied out of the library as they come](../own-http2.md), so only a table of headers can pin buffers. An unread body is suspected of its own bytes.
