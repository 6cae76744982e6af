# transfers_refused_at_once: on a full node, transfers and sockets within their share were refused

**Status:** fixed. **Kind:** broken promise (P6). **Found by** an attack on the fix of [many_tenants](many_tenants.md).

**How it showed.** While another tenant held all the memory for a second, an import, an export or a fork got 429, and a WebSocket was closed with 1013. A request would have waited.

**Cause.** The queue for memory that a tenant is [owed](many_tenants.md) was used only by requests. And with nothing free, every slow client counted as hoarding, however little its tenant held.

**Fix.** Each charge of a transfer waits in that queue: the upload's window and spool, its check, and the buffers for reading and writing. So does a socket, which reads nothing meanwhile, and the unpacking of a repeat's large reply.
A tenant within its equal share does not count as hoarding, unless the process itself is near its limit.

**Test.** `a_transfer_within_its_share_waits_for_memory_wherever_it_finds_the_node_full` in the simulator's `memory.rs`; `an_import_over_http2_waits_for_its_share` and `a_socket_waits_for_its_share_and_is_not_closed` in `full_memory.rs`;
`a_slow_client_within_its_share_is_cut_short_only_when_the_process_is_near_its_limit` in `protocol`.

**Cost.** A socket that waits sends no answers either, for up to 8 s. A transfer keeps its turn while it waits. An import over HTTP/2 that waits for its window's memory is only suspected of it.

**What failed.** Nothing.

**Attacked,** by reading, and with 12,000 imports or forks at once on a real node. A transfer does hold its turn while it waits for memory, and a repeat its key, but each such wait ends after 8 s, and only its own tenant waits for that turn. So there is no deadlock.
A socket's token is checked after its wait. Imports that waited for a turn [kept memory that others were owed](waiting_imports_keep_memory.md).
