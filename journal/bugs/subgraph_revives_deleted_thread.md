# subgraph_revives_deleted_thread: a subgraph wrote a deleted conversation back

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A thread was deleted while a node was at work. The node then called a subgraph, whose saves all succeeded.

**Cause.** "Nothing is later" holds in an empty database.

**Fix.** [One stamp](../one-stamp.md) is checked by every save of a run or an update. A deleted thread has none.

**Test.** `tests/repro/subgraph_revives_deleted_thread.py`. The table of cases, `clients/saver-cases.json`, tries the kind before each save, in both languages.

**Cost.** See the design's entry.
