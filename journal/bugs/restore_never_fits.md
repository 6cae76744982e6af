# restore_never_fits: a small node answers 429 for ever to a restore of a database that it wrote

**Status:** fixed. **Kind:** broken promise (D113). **Found by** an independent tester.

**How it showed.** An idle node of 256 MiB committed 1 MB fifty times, and deleted a row. Every request to undo that got 429, which says to send it again. So did exports of about half of the earlier states, though the latest state exported.
A database of 150 MB did the same at 512 MiB. One of 100 MB passed at 1 GiB. f8073616 and 05a408a2 have it too.

**Cause.** By reading, `HistoryReader::state` puts every page that a span changed inline in the record, and `open` in `transfers/export.rs` charges for that record against the ordinary threshold.
A span may be as large as its database, whatever the node's memory.

**Fix.** A replay whose tenant has no memory to spare keeps its pages in a scratch file, and its record has only their numbers (`shelf.rs`). Charging the whole record as oversized was rejected: the memory would really be used, and the copy's own buffers would then be refused.

**Test.** `tests/repro/restore_never_fits.py`, which compares the bytes of the restored database, a fork and an export with the original.

**Cost.** Disk for the pages that the span changed. If the disk fails, the replay is made in memory as before, and [may be refused](full_disk_refuses_restore.md).
