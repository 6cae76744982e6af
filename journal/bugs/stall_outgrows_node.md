# stall_outgrows_node: a stall of the bucket takes a busy small node past `--memory-mb`

**Status:** open. **Kind:** broken promise (D68, and P6 under a container's limit). **Found by** an independent tester of `aa27ec44`.

**How it shows.** One node of 512 MiB gets 1,200 requests a second over HTTP/1.1, on 2,500 small databases. In a stall of 10 s it reaches 591 MiB, and it still refuses some requests 20 s after the stall.

**Cause.** Each request that waits keeps a connection of 22 KiB, which is left to the margin. The 8,192 connections that the node takes are a third of its memory.
[The journal](../memory-of-waits.md#requests-in-a-stall) has the measurements, and an attempt that kept the peak under 475 MiB but broke another promise.

**Test.** `tests/repro/stall_outgrows_node.py` is expected to fail. It ends as soon as the limit is passed.
