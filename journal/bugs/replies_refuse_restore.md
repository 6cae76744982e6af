# replies_refuse_restore: an idle node refused to restore a tiny database that had some MB of kept replies

**Status:** fixed for as many replies as the node could have held in memory. **Kind:** broken promise (D113, N51). **Found by** an independent tester of `0629eded`.

**How it showed.** A node of 256 MiB took 100 keyed writes with replies of 100 KB, and was restarted. Every restore then got 429. Under a quota that was a regression: `76f49bab` had no key tables there, and held the replies in memory.

**Cause.** A replacement writes all live replies again, so it first reads those behind key tables. It charged for twice their size as a merge does, against the ordinary threshold. A merge that is refused takes fewer layers, and a replacement cannot.

**Fix.** The charge may be oversized, as a checkpoint's is: it then runs alone, out of the process's margin. That is allowed while all its replies, in memory or not, come to at most a quarter of the ledger, which is the most that one database can hold in memory. So the margin bears no more than a checkpoint of those replies would ask.

**Test.** `tests/repro/replies_refuse_restore.py`, which fails on `0629eded`.

**Cost.** While such a replacement runs, another oversized checkpoint or replay waits.

**What is left.** With more replies than that, 16 MiB on a node of 256 MiB, a restore or an import can get 429 until enough have expired, which takes up to ten minutes once keyed writes stop. A deletion does not.
An oversized charge with no bound would let a node of 256 MiB read 256 MiB of replies and copy them, which would end it. The cure is to carry them over a layer at a time, which was not tried.
The script's variant `large` is expected to fail.
