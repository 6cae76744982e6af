# sqlite_vec_takeover: with `--sqlite-vec`, SQL is assumed able to take over a node

**Status:** open. **Kind:** security (P6). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Plain SQL reached stray pointers in the extension. Those that are known are [patched](vec_crash.md). The takeover is an assumption.

**Cause.** `sqlite-vec` runs inside the node and trusts what it finds in its own tables. Nobody has audited the rest of it.

**Test.** None shows the bug. That would take an exploit, and none has been written. `a_search_that_crashes_sqlite_vec_cannot_reach_it` pins that the extension is off without the flag.
