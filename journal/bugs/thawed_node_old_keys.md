# thawed_node_old_keys: a node that was paused across a rotation accepted the removed key

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** A node was stopped for 5 s while its file of keys was replaced. Of the requests that waited for it, 20 of 20 writes under the removed key were committed, and 20 of 20 under the new key got 401.

**Cause.** A thread reads the file every 500 ms, and applies a change at the second look. The waiting requests were judged before that.

**Fix.** The thread notes when the keys in force were last what the file held. If that is over 1.5 s ago, whatever consults the keys first waits for the thread: a new token, a WebSocket's call, or a request that is checked again before it runs.
It waits 1.5 s at most, and only once, so a node whose file system hangs still serves with the keys that it has.

**Test.** `tests/repro/thawed_node_old_keys.py`.

**Cost.** Each use of the keys reads the monotonic clock. After a pause, the threads for requests stand still for half a second if the file has changed, and for about a millisecond if not.

**A regression of the first form.** A tester served the file through a pipe that took 2 s for each read. The node took each for a pause, and its requests stood still for 70% of the time (`slow_keys_file_stalls_node`).
A rule of two slow reads in a row was beaten by a file that was slow every other time (`uneven_keys_file_stalls_node`). A second thread, which reads nothing, now tells whether the process was paused.
If the two reads after a pause take over 1.5 s, the node still serves on with its old keys until they end. No script shows that.
