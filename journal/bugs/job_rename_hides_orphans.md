# job_rename_hides_orphans: a job that rebuilt a parent and then renamed it committed orphans

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of `0629eded`.

**How it showed.** After `foreign_keys = ON` a script rebuilt a parent without one of its rows, and later gave it a new name. The job exited 0.

**Cause.** The [count of orphans](job_rebuild_leaves_orphans.md) at the script's end looked for children of the old name, and the rename had rewritten their keys.

**Fix.** Both counts cover every name that the script goes on to give the table.

**Test.** `tests/repro/job_rename_hides_orphans.py`, which fails on `0629eded`.

**Cost.** None.
