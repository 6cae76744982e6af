# long_fork_given_up: `roost fork` could never finish a copy that needed over five minutes

**Status:** fixed. **Kind:** hang. **Found by** a tester of the operator's tools.

**How it showed.** With 190 MB on a bucket of 4 MB/s, the command hung up after 300 s on a node that was still copying, began again, and exited 6 after eight minutes.

**Cause.** A command waits for a living node once all of its file has been sent. A fork has no file, so that never came.

**Fix.** A request with nothing to send counts as sent.

**Test.** `a_fork_waits_for_a_living_node_as_an_import_that_has_been_sent_does`, in the cli's `client.rs`, covers only that condition.

**Cost.** None.

**What failed.** Nothing.
