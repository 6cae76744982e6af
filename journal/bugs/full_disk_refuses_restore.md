# full_disk_refuses_restore: with a full disk, a small node refuses an earlier state that it wrote itself

**Status:** open. **Kind:** broken promise (D43, D113). **Found by** an independent tester of `0629eded`.

**How it shows.** A node of 256 MiB commits 4 MB three times and deletes the rows, while its disk is full. Every export, fork and restore of the state before the deletion gets 429, "too short of memory".
Nothing is lost. With room on the disk all three succeed.

**Cause.** It is what is left of [restore_never_fits](restore_never_fits.md). When the shelf fails, the replay is made in memory, and `Snapshot::open` charges for the whole record against the ordinary threshold.

**Attempt.** `Snapshot::open` charged for the record as a checkpoint does, as oversized work, and only for its buffers as a request. All three then succeeded in the script.
It was not kept, for a reason found by reading. A node has room for one oversized charge, and a snapshot lasts as long as its client takes to download it. So one slow export would hold up every large checkpoint, and every large replay in a failover, whichever tenant's.
A fix needs somewhere other than memory for the pages, such as the bucket.

**Test.** `tests/repro/full_disk_refuses_restore.py` is expected to fail.
