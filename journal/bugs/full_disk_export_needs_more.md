# full_disk_export_needs_more: with a full disk, an export with a search index needs more memory than it did

**Status:** open. **Kind:** needless refusal. **Found by** an independent tester of the fixes, before they were released.

**How it shows.** A node of 256 MiB with a full disk answers 429 to the export of an FTS5 database of 5.6 MB. The largest that works fell from 5.8 to 4.2 MB.

**Cause.** [Shortening the file](export_outgrows_quota.md) copies each page that it moves, and the copy's overlay keeps the old one too. That fix stays, since it ends a loss.

**No fix has been tried.** The overlay could move a page.

**Test.** `tests/repro/full_disk_export_needs_more.py` is expected to fail. It is close to the limit, and runs only when it is named.
