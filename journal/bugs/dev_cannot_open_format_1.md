# dev_cannot_open_format_1: `roost dev` could not open the folder that a release of format 1 left

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** `dev` exited, and said to run `roost upgrade --to`. But its bucket had exited with it, and it could be given no other.

**Cause.** `dev` always served the bucket `roost` of its store, and format 1 is not upgraded in place.

**Fix.** If that bucket has format 1, `dev` runs the ordinary conversion into the bucket `roost-converted` of the same store, upgrades that, and serves it from then on. The two objects `fleet` say how far this has come, so a run that is interrupted is finished by the next. The original is only read.

**Test.** `tests/repro/dev_cannot_open_format_1.py`, which failed before and needs the earlier release, and `dev_opens_a_folder_of_format_1`, which needs only the stored bucket.

**Cost.** The folder keeps the original beside the copy. The earlier release still opens the original, and neither sees what the other writes afterwards.
