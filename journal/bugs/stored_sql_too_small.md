# stored_sql_too_small: a JavaScript batch of long statements in Chinese failed with `SQL_NOT_FOUND`

**Status:** fixed. **Kind:** false refusal. **Found by** a tester of the clients and connectors.

**How it showed.** Over HTTP, 25 statements of 4,000 CJK characters each. The same length of ASCII succeeded.

**Cause.** Unasked, that client stores up to 30 texts of under 5,000 characters, which is up to 450 KB. A stream could store 256 KiB.

**Fix.** It can store 512 KiB.

**Test.** `a_stream_has_room_for_all_that_the_javascript_client_stores`, in the engine's `limits.rs`.

**Cost.** The largest baton is twice as large.

**What failed.** Nothing.

The same tester found that half a surrogate pair in an argument closes a WebSocket, with its other streams. That is left as it is: such a string is not text, the close code says so, and nothing is lost or half applied. docs/clients.md now mentions it.
