# backlog_jams_hot_database: waiting requests held the memory that the first of them needed

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** A database at 800 writes a second failed over between nodes of 256 MiB. It then acknowledged nothing, and refused reads, for as long as its clients retried.

**Cause.** A backlog was bounded by the node's free memory, which is three times one database's part. So it filled that part. The request with the writer's turn waited 2 s for memory that only those behind it held, and was replaced by a retry.

**Fix.** A database's requests no longer count against its commits, wake or checkpoints. New ones are let in only while those inside have room to run. And once a commit has waited in vain, the next are refused at once, so that writers do not pile up and keep reads out.

**Test.** `tests/repro/backlog_jams_hot_database.py`: 9,878 writes from 20 to 28 s after the freeze, where it had 0 to 3. `one_databases_backlog_leaves_it_room_to_run_to_commit_and_to_checkpoint`, in `protocol`.

**Cost.** A database's backlog is up to a 32nd of the ledger shorter before requests get 429.
