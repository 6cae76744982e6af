# overload_all: at three times its capacity a fleet got little done, and did not recover

**Status:** the collapse is fixed, and the mark on the time to recover is still missed. **Kind:** broken promise ("An overload ends when its work is done"). **Found by** the review of `b536d18`.

**How it showed.** In `tests/faults/overload-all.toml` goodput was a fifth of capacity, and the fleet had not recovered 90 s after the load fell. No write was lost, and no node was sealed.

**Cause.** Clients try every 3 s for a minute, so attempts rise to about 40,000 a second for each thread. Each was kept until its client left, with a task, a body and timers, which cost about 20 µs and left SQL little.
The profile shows no hot spot: what is kept for 3 s has left the processor's caches, and every step of dropping it misses them.

The first remedy, which closed whole connections with GOAWAY, made that worse. All of a connection's clients then came back in one burst, in which the lab's HTTP/2 library sends every head before any body.
The node polled tens of thousands of requests that had no bodies, and stood idle between bursts. It also skipped a calm tenant's requests on the same connection, and did nothing for HTTP/1.

**Fix.** That mechanism is gone. In a flood, throttled accounts share a fixed number of places, and a request that finds none is refused as soon as its body shows that it is no step of a transaction (`protocol/src/scheduler/shedding.rs`).
Over HTTP/2 the library forgets it at once, and only the frame that refuses it is held back for 4 s (`api/src/accept/refusals.rs`). Over HTTP/1 it gets 429 after the usual delay.

One run each, on four cores of a machine whose other cores were busy. The small form has one node, 80 databases, a spike of 50 s from second 10, and 140 s in all. `capacity.py` gave 363 for it at `6eb8f3a`.

| | `--capacity` | goodput | in the worst 10 s | the generator's lag | largest node | recovery |
|---|---|---|---|---|---|---|
| small, `6eb8f3a` | 363 | 0.55 | 0.19 | 809 ms | 1,083 MiB | 79 s |
| small, surplus requests kept for 4 s (two runs) | 363 | 0.81, 1.14 | 0.45, 0.88 | 6 ms, 2 ms | 677 MiB | over 80 s, with waits still falling |
| full, the same | 726 | 0.57 | 0.06 | 567 ms | 1,520 MiB | 81 s |
| full, only their refusals kept | 726 | 0.57 | 0.34 | 8 ms | 725 MiB | 86 s |
| **the same, at the capacity that was measured for it** | 683 | 0.73 | 0.43 | 5 ms | 730 MiB | 86 s |

[Three lanes and a sieve](../one-way-in.md#on-real-nodes) have since replaced those places. In one run they met both marks on goodput, and recovered in 68 s.
With [a lane for retries](../holding-at-the-door.md#with-all-the-changes), commits recovered at once from a spike of half the length. Its scans still waited for over a minute.

**What was left.**

- The mark of 55 s for recovery. When the spike ends a minute of its excess is waiting, and the fleet works that off at its full rate. A node cannot tell a retry from a first attempt, so new requests wait as long as old ones,
  and by a fluid model that takes 85 s at full goodput. The 53 s in the test's comment holds only if the oldest are never served.
- The marks on goodput. An attempt must still be read, which took about half of each thread at the peak. So a flood that is twice as large again leaves SQL nothing until its clients give up,
  and a calm tenant on the same connection then waits behind it.

**Test.** `tests/repro/flood_surplus.py`, which fails at `6eb8f3a`, and the tests in `shedding.rs` and `refusals.rs`, which read no real clock. The fault test is expected to fail, for its mark on recovery.
So is the simulator's `a_read_with_no_key_is_new_again_once_it_has_been_answered`, which shows why the scans wait. Forgetting a read once it is answered was weighed and not built: all its waiting copies would then pass for new, ahead of commits.

**Cost.** A lock and two more allocations for each request. In a flood, a patient client of a throttled database may be refused where it would have waited, and over HTTP/2 gets a reset in place of a 429.

**What failed.** GOAWAY with no skipping, since the library reads all that came before it. Skipping, as above. Keeping surplus requests in the library, which still collapsed at full size.
Asking that an account be throttled at that very moment, since it catches up while it is turned away.

**Attacked.** On one connection, 12,800 writes of a flood came plain, padded, with CONTINUATION, with trailers, and with the rest of their bodies 5 s late. None that was refused had run, all that were answered had, the connection lasted, and a calm tenant on it was served.
A flood with forged batons is not shed, but is refused without waiting for a turn: a calm tenant waited 0.3 s beside one. The library [remembered each refusal](remembered_resets.md), and nobody was charged for that.
