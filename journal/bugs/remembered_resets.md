# remembered_resets: streams that HTTP/2 had reset took a node past its memory

**Status:** fixed. **Kind:** security, crash. **Found by** an attack on the fix of [suspected_connections](suspected_connections.md).

**How it showed.** Six connections with no token asked for `/health` 140,000 times a second, ended no stream, and read every answer. A node of 256 MiB reached 319.

**Cause.** The library remembers each stream that it resets for five seconds, and up to twice as many as may be open: 262,144 for a connection. The meter took that to be 1,024. A flood's refused surplus is remembered in the same way.

**Fix.** The meter counts the most resets in any six seconds, as the library makes them and not when a refusal is let go. They count in full against strangers, and against others once the process is near its limit. The same attack then reached 103 MiB.

**Test.** `streams_that_were_reset_are_charged_while_the_library_remembers_them`, in the API's `http2.rs`.

**Cost.** A reading of the clock for each reset. Near its limit a node may cut a proxy's connection through which a flood has passed. The server's library has no setting that would make it remember fewer.

**Since then,** the node [uses the library without hyper](../own-http2.md), which did have that setting. It remembers 16, and the meter counts none. The test is `streams_that_the_node_has_reset_are_soon_forgotten`.
