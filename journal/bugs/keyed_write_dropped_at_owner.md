# keyed_write_dropped_at_owner: a keyed write was dropped when its client hung up on the owner itself

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A client whose timeout was shorter than its statement never got it done through the owner, and did through any other node.

**Cause.** A local call ran inside the HTTP request's future, and was dropped with it.

**Fix.** A local call has a `HangUp`, as a peer's has. If its client goes and it has a key or continues a stream, it moves to a task of its own, and the owner decides as for a peer's (`LocalCall`).

**Test.** `a_keyed_write_runs_on_when_its_client_hangs_up_on_the_owner`, in the simulator's `repeats.rs`.

**Cost.** One more allocation for a local call. A keyed request that has begun uses its tenant's CPU until it ends, as a forwarded one always did.

**Attacked.** By reading: a keyed BEGIN that still waits is dropped when its client hangs up, as a peer's is. One that has already run led to [repeated_begin_waits_behind_writers](repeated_begin_waits_behind_writers.md).
