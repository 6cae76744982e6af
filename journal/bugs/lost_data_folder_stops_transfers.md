# lost_data_folder_stops_transfers: imports failed for good once `--data` was removed

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** 503 "The node's disk is full or failing", on a sound disk.

**Cause.** Only the first opening of the cache made the directory.

**Fix.** Each new scratch file and each crash report makes it again. The cache goes on in its removed file, and saves no catalog for that.

**Test.** `tests/repro/lost_data_folder_stops_transfers.py`, and `files_can_be_used_and_made_after_the_directory_is_removed` in the host.

**Cost.** The next process starts with a cold cache.
