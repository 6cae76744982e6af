# sweep_outgrows_node: the sweep read dead logs side by side, and was charged for almost none of it

**Status:** fixed. **Kind:** other. **Found by** an independent tester.

**How it showed.** Six nodes of seven were killed, each just after a commit of 45 MB. The idle survivor swept their logs, and held over 800 MiB of its 512.

**Cause.** Each database's commits were read before they were charged, and were kept during the wait for that charge. It ended with the replay, so the spill had none.

**Fix.** The charge comes before the read, and lasts until the swap. A replay that must wait holds nothing meanwhile. Reads ahead of a claim are charged too, and are left out if there is no room.

A sealer's tail was not charged either. It is now, once it has been read. A failover waits for its seal, and nothing gives a tail's size beforehand, so a seal does not wait for memory: its charge only holds back other work.
We did not try to take a node past its limit with several full tails at once.

**Test.** `tests/repro/sweep_outgrows_node.py`, at 301 MiB.

**Cost.** The sweep takes large commits one at a time, and behind any claim that waits for memory.
