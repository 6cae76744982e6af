# lost_replies_stop_checkpoints: after minutes of lost replies, checkpoints stay stopped

**Status:** open. **Kind:** hang. **Found by** an independent tester, on `aa27ec44`.

**How it shows.** The bucket loses half of its replies for 270 s while 12,000 databases fall asleep. Forks and writes were then refused for 47 to 130 s on a sound bucket.

**Cause.** A layer whose write was sent twice keeps its GC intent for six minutes, and the term's list has 4,096 places.

**No fix has been tried.** The script held in its one run on format 5, on a busy machine, but nothing has changed that list. So it counts as open.

**Test.** `tests/repro/lost_replies_stop_checkpoints.py` runs only when it is named. It is not in `open.toml`, since it does not always fail.
