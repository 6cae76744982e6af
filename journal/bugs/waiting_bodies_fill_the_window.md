# waiting_bodies_fill_the_window: eight bodies that waited held up all others on their connection

**Status:** fixed. **Kind:** broken promise (P6).

**How it showed.** Twelve large bodies waited for memory on one HTTP/2 connection. Another tenant's small request on it could not send its body until they had been refused, 8 s later.

**Cause.** A body that is not being read takes up to 2 MiB of its connection's window, which had 16. Imports that wait for a turn did the same.

**Fix.** The connection's window is the largest that HTTP/2 allows, so each stream is held back by its own alone. Two bounds take the place of the old one. Past the eighth on a connection, a body that waits must have room in its tenant's share
for what it may take in meanwhile. And the library's limit on queued frames grows with the window, so the meter suspects a connection of any tiny ones beyond the old limit.

**Test.** `bodies_that_wait_for_memory_hold_up_no_other_on_their_connection` in `full_memory.rs`. For the two bounds, `the_bodies_that_wait_on_a_connection_can_take_in_little_more_than_their_share`
and `a_body_that_waits_in_tiny_frames_is_suspected_of_their_places` in the API.

**Cost.** One connection can hold as much as several could before, so a proxy's is likelier to be the largest when a node is near its limit. A ninth body of unknown length counts as 2 MiB against its tenant's share.
It now takes 1,024 full streams to fill the window, which a tenant's waiting imports could be on a node of several GiB.

**What failed.** Nothing.
