# full_disk_stops_exports: a full disk stopped the export of a database with a search table

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** 503 for as long as the disk was full.

**Cause.** The purge of deleted words works on a copy, and that copy was on the disk.

**Fix.** If the disk fails, the purge starts again on an `Overlay`. That keeps written pages in memory, charged to the tenant, and reads all others from the bucket.

**Test.** `tests/repro/full_disk_stops_exports.py`, and `a_search_table_is_exported_without_its_deleted_words_whatever_the_disk_does` in the simulator.

**Cost.** None on a sound disk. Without one, such an export reads 1 MiB for each round trip, and gets 429 if its merged indexes do not fit its tenant's memory.
