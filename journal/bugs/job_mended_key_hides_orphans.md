# job_mended_key_hides_orphans: a job that mends a malformed key could leave new orphans

**Status:** fixed. **Kind:** wrong answer, and a regression from `0629eded`, which refused the job with "foreign key mismatch". **Found by** an independent tester.

**How it showed.** `invites(email REFERENCES users(email))` is malformed, since `email` is not unique. After `PRAGMA foreign_keys = ON`, a job rebuilds `users` with a unique `email`, and drops a duplicate that `orders` refers to by a sound key. It exited 0, and the order was an orphan.

**Cause.** `no_new_orphans` in `cli/src/sql/guards.rs` compares one total over all keys. Each row under a malformed key counted as an orphan before the rebuild, and none did once the key was mended, so each hid one new orphan.

**Fix.** The first count leaves malformed keys out (`PRAGMA roost_skip_malformed_keys`), and the second still counts all their rows. So a malformed key can only refuse a job.
To compare each child and key would have to follow children through renames and rebuilds in the same script.

**Test.** `tests/repro/job_mended_key_hides_orphans.py`, which failed before the fix.

**Cost.** A part of [job_rebuild_leaves_orphans](job_rebuild_leaves_orphans.md)'s needless refusal is back.
