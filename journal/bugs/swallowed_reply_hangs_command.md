# swallowed_reply_hangs_command: `roost import` and `roost export` waited for ever behind a proxy

**Status:** fixed in part. **Kind:** hang. **Found by** an independent tester, by reading.

**How it showed.** A proxy swallowed the request or its reply, and kept the connection open. Both commands waited for as long as the node lived.

**Cause.** A node may take very long to check or prepare a file, and says nothing meanwhile. Only a fork and a restore had [spare copies and a limit](long_fork_given_up.md). Every other request has 30 s.

**Fix.** Both give the attempt up after an hour, and an hour more for each 256 MiB. An export also sends spare copies after 60 s and 300 s, and keeps the first.
A database of over 256 MiB gets no spare, which could take the disk that the first copy needs.

**Test.** `tests/repro/swallowed_reply_hangs_command.py`, in which all the commands hang on `0629eded`. No test waits out the hour.

**Cost.** A file whose check takes longer than that limit can no longer be imported by the command.

**What is left.** An import waits out the whole limit, since its spare copy [got a live database refused](spare_import_refuses_live_database.md). `swallowed_reply_hangs_command.py imports` is expected to fail.
