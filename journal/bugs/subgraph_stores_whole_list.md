# subgraph_stores_whole_list: a subgraph stores its parent's whole list in each call

**Status:** open. **Kind:** cost. **Found by** an independent tester.

**How it showed.** After 100 turns through a subgraph, a JavaScript thread with a list of 400 KB held 78 MB.

**Cause.** Each call of a subgraph has a new namespace, and a piece can build only on one of its own namespace and channel. The subgraph's input is a channel of its own, and writes are stored whole.
In Python, a turn through a subgraph added 200 KB to a thread whose list had 100 KB that does not compress.

**Why it is open.** Earlier releases look for a piece's base only in its own namespace and channel. A piece that built on its parent's would be unreadable to them, so the fix needs a new version of the layout, which workers switch to after an upgrade. None has been built.

**Test.** "a subgraph stores only what it adds to its parent's list", in `attempts.test.ts`, is expected to fail, as is its twin in `test_langgraph_attempts.py`.
