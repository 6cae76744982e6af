# crowd_refuses_commit: writes that wait for a transaction leave no memory for its COMMIT

**Status:** fixed in part. **Kind:** hang. **Found by** an independent tester.

**How it showed.** With `--memory-mb 512`, 30 writes of 0.8 MB waited for an open transaction. Every copy of its `COMMIT` got 429 until the transaction was lost as idle, and so did a read. Nothing acknowledged is lost. It is a regression: f8073616 also gave a 429, but there a retry committed.

**Cause.** `Holder::check_backlog` keeps room for the requests that are inside, by refusing new ones. It took a transaction's next step for a new request.

**Fix.** A step passes that check, and what the threshold would refuse it comes from an overdraft that only steps count against (`memory/src/overdraft.rs`).
That covers its head, its body, its place at the router and at the owner, its SQL and its reply. Passing the check alone would not do, because a socket's messages and one very large write can take the room that it keeps.
For reads, each new request must now leave twice its own size. Once was tried first, and the read still got 429: a write grows again when it binds its values.

**A second fix.** Reads still got 429, 16 in one run of `--large --reads`. Room that is kept when a request arrives can be taken later: by the writes as they bind their values, and by a large step, whose overdraft puts its database past the threshold.
So a small request is now judged without the larger requests' bodies and without the overdraft (`memory/src/passing.rs`). That covers each of its charges, from its head to its reply.

**Cost.** While a backlog of large requests lasts, its database may hold as much again as their bodies in small ones. A backlog of large writes is one or two shorter before its first 429. A client that forges batons can double its own database's part.

**What is left.** A read does not pass a backlog of about a thousand requests that are as small as itself.
A step whose baton comes after the first 256 KiB of its body is not known for one. Over 512 refused requests at once, on a database that is past its threshold, can still keep a step's head out.

**Test.** `tests/repro/crowd_refuses_commit.py` and its variant `--large` judge the `COMMIT` and a read. `--reads` sends many, and fails at `76f49bab`. In the ledger, `reads_run_beside_writes_that_have_grown_to_the_threshold_and_a_step_that_is_past_it` and `a_commit_has_room_whatever_the_writes_and_the_other_steps_that_wait_for_it_hold`.

**The test of what is left.** `a_read_passes_thousands_of_small_writes_that_wait_for_a_transaction`, in the simulator, is expected to fail.
