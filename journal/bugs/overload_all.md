# overload_all: at three times its capacity a fleet gets little done, and is slow to recover

**Status:** open. **Kind:** broken promise ("An overload ends when its work is done").

**How it showed.** `tests/faults/overload-all.toml` has a goodput of about half of capacity, a tenth in its worst ten seconds, and does not recover within 70 s. No write is lost, and no node is sealed.

**Cause.** Clients try every 3 s for a minute, so attempts rise to about 45,000 a second for each thread. Each costs about 20 µs before it is parked, and they leave SQL nothing.

[Turns at reading](small_request_flood.md) then made it last. The backlog stood in the sockets and in the clients, and a node read only requests that had been given up.
The lab's HTTP/2 library, once it cannot send all it has, also sends every new head before any body or reset. The node then saw no sign that anything was being given up.

**Fix.** In part. A connection can be *shed*: its new requests are skipped frame by frame, before the library decodes them, and GOAWAY then tells the client that they never began (`api/src/shedding.rs`).
A connection that stays behind is shed at once, so that what is read is fresh. In a flood, one that brings only throttled work is shed after a thousand requests, so that little more is read than can be run.

**What is left.**

- Nobody knows whose a skipped request is. So a flood from an address that a calm tenant also uses is still read, until it falls behind. Goodput then drops to about a tenth, and that tenant waits too.
  On the same connection its requests are then skipped with the rest (`a_calm_tenant_is_not_shed_with_a_flood_on_the_same_connection` is expected to fail).
- The mark of 55 s for recovery is still missed. A node cannot tell a retry from a first attempt, so each waiting request has the same chance. By a fluid model, two minutes at three times capacity then take 85 s to clear
  at full goodput, and 60 s at 1.6 times that. The 53 s in the test's comment holds only if the oldest are never served, which would leave requests of `spike.toml` unanswered.

**Test.** The fault test, which is expected to fail. The tests in `shedding.rs` and `http2.rs` read no clock. Those of skipping fail without it.

A smaller form shows the same in three minutes on four cores: one node, 80 databases, a spike of 50 s from second 10, and 130 s in all. One run each, on a machine whose other cores were busy, so that it could do about 430 commits a second:

| | `--capacity` | commits a second in the worst 10 s | after the spike |
|---|---|---|---|
| `b536d18` | 450 | 15 | over 200 a second again after 40 s |
| with turns and GOAWAY alone | 450 | 0 | next to none in the 70 s that were left |
| with shedding, beside a calm tenant on the same connections | 450 | 36 | over 200 a second again after 40 s |
| with shedding | 380 | 329 | waits were normal after 66 s |

At full size, with `--capacity 1000` and before shedding, goodput was 0.16 to 0.29 at `b536d18` and 0.12 to 0.16 with turns, in three runs each. With shedding, two nodes on eight cores of a busy machine, which could do
about 700 commits a second, were offered 3,000 for a minute. They did 477, and about 250 in the worst ten seconds, but had not caught up 70 s later. The generator was up to 1.7 s late in that run.

**Shedding does not mend the test at its full size.** At `3bd8955`, on eight cores of a quiet machine, goodput was 0.23, 0.20 and 0.23, against 0.22, 0.26 and 0.16 for `b536d18` in the same sitting. Neither recovered.
So it only wins back what the turns had lost. We took the capacity of 1,000 from an earlier machine and did not measure it on that one.

**Cost.** A lock and a reading of the clock for each HTTP/2 request. A client whose request is skipped hears sooner than it would have timed out, so it may try more often.
On a connection that is shed, a step of a transaction can be skipped like any other request, and a request whose trailers had yet to come never ends.

**What failed.** GOAWAY with no skipping, since the library reads all that came before it. Asking that the database be throttled at that very moment, since it catches up while its requests are skipped:
two nodes then stopped shedding, and answered nothing more. On cores that are shared with other work every build falls to nothing, so such runs compare nothing.

**Attacked,** with raw frames on a real node whose connections were shed for their resets. In six of them, of 57 to 1,839 inserts, exactly those up to GOAWAY's last stream were answered and applied.
Random and oversized frames after shedding had begun did not end or hold up the node. One flaw was found and mended: skipped bodies used up the connection's window, and nothing gave it back.
So a request that had begun, whoever's it was, could not send the rest of its body, and hung. The node now sends that WINDOW_UPDATE itself (`the_window_that_skipped_bodies_took_is_given_back_between_two_frames`).
The rule that sheds throttled work in a flood was only read.
So was that WINDOW_UPDATE, and nothing was found.
