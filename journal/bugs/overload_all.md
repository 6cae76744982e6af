# overload_all: at three times its capacity a fleet gets little done, and is slow to recover

**Status:** open. **Kind:** broken promise ("An overload ends when its work is done").

**How it showed.** `tests/faults/overload-all.toml` has a goodput of about half of capacity, a tenth in its worst ten seconds, and does not recover within 70 s. No write is lost, and no node is sealed.

**Cause.** Clients try every 3 s for a minute, so attempts rise to about 45,000 a second for each thread. Each costs about 20 µs before it is parked, and they leave SQL nothing.

**Fix.** None yet. An attempt must cost far less. The next thing to try is to begin requests newest first while a connection is behind, with the wait inside the service's future. `hyper` then drops one
that is reset meanwhile, before it has had timers, a body or a journey. That may save half, which would not reach the mark of 0.8.

**Test.** The fault test. A smaller form shows the same in three minutes on four cores: one node, `--capacity 450`, a spike of 50 s from second 10, and 130 s in all.

**What failed.** In that form, one run each:

| | goodput | after the spike |
|---|---|---|
| as it was | 0.27 | commits were answered again after 45 s |
| with [turns at reading](small_request_flood.md) alone | 0.27 | none was answered in the 70 s that were left |

On cores that are shared with other work every build falls to nothing, so such runs compare nothing.
