# vacuum_gives_no_room_back: `VACUUM` fails above 64 MiB

**Status:** open. **Kind:** broken promise (D75). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** Half of the rows of a database of 160 MB are deleted. `VACUUM` is refused, so its full tenant gets no room back.

**Cause.** `VACUUM` rewrites every live page in one transaction, which may change 64 MiB.

**No fix has been tried.** It could be a replacement of the database by its own export, which has no such limit.

**Test.** `tests/repro/vacuum_gives_no_room_back.py` is expected to fail.
