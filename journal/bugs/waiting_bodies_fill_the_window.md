# waiting_bodies_fill_the_window: eight bodies that waited held up all others on their connection

**Status:** fixed, but for a proxy that passes on frames with no data. **Kind:** broken promise (P6). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Twelve large bodies waited for memory on one HTTP/2 connection. Another tenant's small request on it could not send its body until they had been refused, 8 s later.

**Cause.** A body that is not being read takes up to 2 MiB of its connection's window, which had 16. Imports that wait for a turn did the same.

**Fix.** The connection's window is the largest that HTTP/2 allows, so each stream is held back by its own alone. Two bounds take the place of the old one. Past the eighth on a connection, a body that waits must have room in its tenant's share
for what it may take in meanwhile. And the library's limit on queued frames grows with the window, so the meter charges a connection for the most frames that have been queued on it.

**Test.** `bodies_that_wait_for_memory_hold_up_no_other_on_their_connection` in `full_memory.rs`. For the two bounds, `the_bodies_that_wait_on_a_connection_can_take_in_little_more_than_their_share`
and `the_frames_of_a_body_that_waits_are_charged_for_good_and_those_that_are_taken_are_not` in the API.

**Cost.** One connection can hold as much as several could before, so a proxy's is likelier to be the largest when a node is near its limit. A ninth body of unknown length counts as 2 MiB against its tenant's share.
It now takes 1,024 full streams to fill the window, which a tenant's waiting imports could be on a node of several GiB.

**Attacked,** on real nodes of 512 MiB. Four connections with 3,000 streams each, from a stranger or a tenant and on five routes, took none past 243 MiB. Three things were found, and mended.

- At first only short frames were counted, and only as a suspicion. A frame of one byte with padding is long and takes nothing from a window. Sent to an import that waited, 400,000 of them grew the library's queue, which never shrinks,
  and were forgotten when the stream was reset. A few idle connections so kept about 300 MiB that nobody was charged for, and twelve tenants' writes then took the node to 513 MiB.
  Now each frame from the middle of a body counts from when it comes until it is taken, and the connection is charged for the most that there have been. The same attack reached 399 MiB, and frames of one byte 116 where they had reached 418.
  The cost is that frames which nobody takes, as of a stream that was reset, stay counted while a body waits or a transfer runs on that connection. On a node of 1 GiB, half a million get it cut.
- A body that was [too large for its node](largest_requests.md) lay unread, and uncounted, while its owner was asked.
- A tenant's [waiting imports](waiting_imports_keep_memory.md) got another refused.

**What is left.** If a proxy passes such frames on, one tenant can get a connection cut that others share. The meter does not know which stream a frame is of.
`nor_are_those_of_a_stream_that_was_reset_while_another_body_waits` shows the false charge, and is expected to fail. It has not been played through a real proxy.

**What failed.** Keeping the set of streams whose bodies are open, and counting no other stream's frames. It was built, and run on a real node of 512 MiB. Frames of one byte were sent on a connection where an import waited for its turn.

| sent to | as it is | with the set |
|---|---|---|
| a stream that had been answered and reset | cut after 538,000 | served after a million |
| the import that waited | cut after 549,000 | cut after 708,000 |
| an export that waited, whose body is dropped | cut after 549,000 | cut after 550,000 |
| the stream that had been reset, but 1,000 empty ones | ended | ended |

So it mends only the first, which a proxy stops as soon as it hears of the reset, and it adds work to every request. It was undone. In the second the memory is really held. Only a reset of that stream would spare the others,
and the library does not say which stream a body is of. In the last the library itself ends the connection, after 100.
`the_empty_frames_of_one_request_end_no_connection_that_others_share`, in `full_memory.rs`, showed that. The library's limit is a constant, so [the sieve](../one-way-in.md#the-sieve) now takes such frames out of the bytes that it reads, and the test passes.

**Attacked again,** with a calm client on one HTTP/2 connection to a node of 512 MiB. It sent 60,000 requests in frames of 16 bytes, 50 at a time, and three imports of 100 MB, two of them in frames of 1 KiB and beside those requests.
All got 200. The charge went from 189 to 263 KiB, and was all given back when the connection closed. Streams that are reset during a transfer were not tried.
`a_revoked_token_has_nothing_asked_of_an_owner_with_a_body_that_is_too_large` in `door.rs` now tests the check of the token before the owner is asked, and fails without it.

**Since then,** a request's task [takes its body from the library as it comes](../own-http2.md), and joins small frames. No frames are queued, so the meter counts none, and that mends what was left.
The test is `tiny_frames_and_resets_cost_a_shared_connection_little_even_near_the_limit`, which replaces those of the meter. An empty frame is now hidden from the library by changing its kind in place.
One that is padded, or whose nine bytes two reads share, still counts towards the library's hundred.

**The test of what is left.** `nor_do_those_that_hold_only_padding`, in `full_memory.rs`, is expected to fail. Padding counts against the sender's window, so such a frame cannot simply be hidden.
