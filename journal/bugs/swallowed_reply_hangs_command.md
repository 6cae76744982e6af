# swallowed_reply_hangs_command: `roost import` and `roost export` waited for ever behind a proxy

**Status:** fixed. **Kind:** hang. **Found by** an independent tester, by reading.

**How it showed.** A proxy swallowed the request or its reply, and kept the connection open. Both commands waited for as long as the node lived.

**Cause.** A node may take very long to check or prepare a file, and says nothing meanwhile. Only a fork and a restore had [spare copies and a limit](long_fork_given_up.md). Every other request has 30 s.

**Fix.** Both now send spare copies after 60 s and 300 s, under the same key, and keep the first. They give the attempt up after an hour, and an hour more for each 256 MiB.
A file of over 256 MiB gets no spare, which could take the disk that the first copy needs. Nor does an upload that is still being sent.

**Test.** `tests/repro/swallowed_reply_hangs_command.py`, in which all four commands hang on `0629eded`. No test waits out the hour.

**Cost.** A small file whose check takes over a minute is sent and checked twice for a while. One whose check takes longer than that limit can no longer be imported by the command.
