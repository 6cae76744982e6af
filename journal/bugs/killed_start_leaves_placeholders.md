# killed_start_leaves_placeholders: a node that dies as it starts leaves its ring in the bucket

**Status:** open. **Kind:** leak (D60). **Found by** an independent tester of `ab015441`.

**How it shows.** A node is killed while it fills its ring. Six such deaths left about 1,800 objects under `log/`, and all were there 18 minutes later, whether or not the node came back.
A node in a crash loop leaves up to 512 more each time. They are small, but the scrubber must list them in every round.

**Cause,** from outside. The placeholders come before the term's record, and no object under `spares/` or `members/` names a ring that a joiner fills for itself. The scrubber passes over a log that has no record.

**Test.** `tests/repro/killed_start_leaves_placeholders.py` is expected to fail. It waits seven minutes. With `--control` each start is killed once it has joined, and nothing is left.
