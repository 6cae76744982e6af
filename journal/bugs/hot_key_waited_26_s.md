# hot_key_waited_26_s: a busy database once waited 26 s after its home had rejoined

**Status:** open. **Kind:** broken promise (P5, D50). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In `workloads/freeze.toml` with `key_writes_per_s = 1`, at 800 commits a second. It did not repeat on eight pinned cores.

**Cause.** Not known. A handover writes one record twice, and the backlog may then have overloaded the home's one thread.
A [window that grew too slowly](../hot-failover-on-a-troubled-bucket.md) gave such waits in the simulator, but nothing ties it to that run.

**Tried.** That workload's busy database alone, on three real nodes. The longest wait was 3.9 s on three cores and 4.6 on one, against 3.4 on one without the limit on keys. So the limit alone did not cause it in those runs.

**Test.** None, since the trigger is not known.
