# suspected_connections: near its memory's limit, a node cut long-lived connections that held next to nothing

**Status:** fixed in part. **Kind:** one tenant harms another. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In the meter's test, a calm tenant had 100 HTTP/2 connections that had each carried 2 MB. Once the process was near its limit, to which another tenant can take it, most were cut.

**Cause.** Each entry in a connection's table of headers [may keep a whole read buffer](pinned_buffers.md), and an honest client fills that table too. So every connection was suspected of 2 MB.

**Fix.** The node's settings allow no such table. A client that has acknowledged them and emptied the table, as HTTP/2 demands, cannot fill it again, and is no longer suspected. The meter looks for those two frames.
The node now tells HTTP/1 from HTTP/2 itself, since the library's builder for both has no such setting.

**TLS.** Each such connection was suspected of 48 KiB, so a node near its limit cut idle ones once it had about 3,000 for each GiB. The library does not tell how much it has buffered, but it reads into the free end of its one buffer,
and only when it has no data left to give. So when a read has to wait, the buffer is no larger than that free end and what has come since the read with the last data. A tenant's connection is now suspected of that, and of 10 KiB for its keys.
After a small request that is about 11 KiB. So a node near its limit keeps about 10,000 for each GiB, which take as much as the most plain ones that it allows: an idle connection was measured at 40 KiB with TLS and 25 without. One whose last read was large stays suspected of up to 48 KiB until its next.
A client that gives its first head after the settings a priority or padding stays suspected.

**Test.** `a_long_lived_connection_is_not_suspected_once_it_has_given_up_its_table_of_headers`, in the API's `http2.rs`. For TLS, `nor_are_very_many_encrypted_ones` beside it, and `a_connection_is_suspected_of_buffers_only_while_it_may_have_filled_them` in `tls.rs`.

**Cost.** A client sends all of its headers with each request, its token too. The bound on TLS rests on how rustls fills its buffer, which the last test pins in part.

**Attacked.** With no table of headers, curl, nghttp2, Node, Python's h2 and HAProxy were all served. The last three mixed two tenants' tokens on their connections, and each request was judged by its own. nginx was not run.
By reading, the library lets no table grow again after the two frames that the meter looks for. The meter had [missed the streams that were reset](remembered_resets.md).

The bound on TLS was attacked by reading only. Strangers are suspected as before, and a connection that is not waiting to read is suspected of its whole buffer. Nothing was found.

**Since then,** `tls.rs` charges for TLS by itself, and its test is `very_many_idle_connections_of_a_tenant_are_not_cut_near_the_limit`.

**The test of what is left.** That of [waiting_bodies_fill_the_window](waiting_bodies_fill_the_window.md), `nor_do_those_that_hold_only_padding`, shows one request that gets a shared connection cut.
