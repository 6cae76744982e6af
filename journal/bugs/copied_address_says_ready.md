# copied_address_says_ready: a node with another's `--advertise` sealed that node, and said that it was ready

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** It was ready in 89 of 90 checks, while every write through it failed.

**Cause.** A node took every term with its own address for a dead predecessor's. It sealed those, and left them off its jury, which in a fleet of two was then empty.

**Fix.** It first pings such a term. If another process answers for it, the node seals nothing, stays out, and logs why.

**Test.** `tests/repro/copied_address_says_ready.py`.

**Cost.** A restart makes one call to its own address before it seals its predecessor, and one before it joins. Where the network drops those, each takes 1 s. The first must wait for the write that registers the node's key, which the simulator's count of round trips does not show.

**What failed.** At first the ping did not wait for that write. The sound node then refused it in some runs, and was sealed once.
