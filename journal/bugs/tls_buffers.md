# tls_buffers: a stranger filled a node with TLS messages that never ended

**Status:** fixed. **Kind:** security, crash. **Found by** an attack on the fix of [unfinished_heads](unfinished_heads.md).

**How it showed.** 7,680 connections with no token took a node of 512 MB to 340 MiB just by shaking hands. Each then sent 64,000 bytes of a change of keys, and the node reached 802.

**Cause.** TLS was charged only during its first handshake. The library gathers a handshake's message at any time, and an idle connection takes over twice what a plain one does.

**Fix.** A connection is charged for such a message once more than a record has come with no data in it. Its other buffers are *suspected*, so they count against strangers, and against others near the limit.
The meter now also runs for a WebSocket. The same attack reaches 137 MiB.

**Test.** `a_message_that_is_begun_after_the_handshake_is_charged_and_data_is_not` and `an_encrypted_connection_is_charged_for_its_buffers_until_it_shows_a_token`.

**Cost.** Two more locks for each read over TLS. A node near its limit may cut idle TLS connections, if it has over about five for each MiB of its ledger.

**Attacked.** 4,500 strangers shook hands with a node of 256 MB and left a record unfinished: alone, behind 60 KB of a head, and behind a WebSocket's unfinished message. It peaked at 75 MiB, and answered a newcomer each time. Both tests fail with the fix undone.
