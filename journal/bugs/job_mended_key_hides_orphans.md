# job_mended_key_hides_orphans: a job that mends a malformed key can leave new orphans

**Status:** open. **Kind:** wrong answer, and a regression from `0629eded`, which refused the job with "foreign key mismatch". **Found by** an independent tester.

**How it shows.** `invites(email REFERENCES users(email))` is malformed, since `email` is not unique. After `PRAGMA foreign_keys = ON`, a job rebuilds `users` with a unique `email`, and drops a duplicate that `orders` refers to by a sound key. It exits 0, and the order is an orphan.

**Cause.** `no_new_orphans` in `cli/src/sql/guards.rs` compares one total over all keys. Each row under a malformed key counts as an orphan before the rebuild, and none does once the key is mended, so each hides one new orphan.

**No fix has been tried.** The counts should be compared for each child and key. That must follow children through renames and rebuilds in the same script, or it refuses sound jobs.

**Test.** `tests/repro/job_mended_key_hides_orphans.py` is expected to fail.
