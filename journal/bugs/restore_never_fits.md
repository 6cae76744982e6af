# restore_never_fits: a small node answers 429 for ever to a restore of a database that it wrote

**Status:** open. **Kind:** broken promise (D113). **Found by** an independent tester.

**How it showed.** An idle node of 256 MiB committed 1 MB fifty times, and deleted a row. Every request to undo that got 429, which says to send it again. So did exports of about half of the earlier states, though the latest state exported.
A database of 150 MB did the same at 512 MiB. One of 100 MB passed at 1 GiB. f8073616 and 05a408a2 have it too.

**Cause.** By reading, `HistoryReader::state` puts every page that a span changed inline in the record, and `open` in `frontend/files/export.rs` charges for that record against the ordinary threshold.
A span may be as large as its database, whatever the node's memory.

**Fix.** None has been tried.

**Test.** `tests/repro/restore_never_fits.py` is expected to fail.
With `--control` it held in 11 runs of 12. In the other, the set-up could not export the latest state, and did not record the status. That step now tries again after a 429, and reports any other answer.
