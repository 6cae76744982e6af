# read_behind_commit_is_stale: a replaced owner gave the old schema behind a COMMIT

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** An owner was frozen with its clock while a transaction was open, and its successor acknowledged a migration. One request then ended the transaction and asked for a description, `PRAGMA index_info` and `roost_epoch()`. It got the old answers.

**Cause.** A request that came with a snapshot and took no other needed no witness. But those statements take none, even once the transaction has ended.

**Fix.** Anything that depends on the database and begins with no snapshot held makes its request wait for a witness.

**Test.** `tests/repro/read_behind_commit_is_stale.py`.

**Cost.** Such a request takes as long as any other read.
