# spare_import_refuses_live_database: the spare copy of an import got a live database refused

**Status:** fixed. **Kind:** needless refusal, and a regression from `0629eded`. **Found by** an independent tester.

**How it showed.** On an idle node of 768 MiB, `roost import` replaced a database with a file whose check took minutes and 30 MB. From second 62 to 91, every read of that database got 429.

**Cause.** After a minute the command sent a [spare copy](swallowed_reply_hangs_command.md). The node checked it beside the first, on the same account of memory.

**Fix.** An import sends no spare copy. To keep it, the node would have to make a second copy wait for the first.

**Test.** `tests/repro/swallowed_reply_hangs_command.py` counts the copies, and failed before the fix.

**Cost.** An import whose reply a proxy has swallowed waits for an hour or more.
