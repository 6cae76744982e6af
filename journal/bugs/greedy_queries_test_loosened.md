# greedy_queries_test_loosened: a test of SQL's memory limit had been loosened, and depended on the machine's memory

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** `a_flood_of_greedy_queries_fails_for_want_of_memory_and_the_node_lives` once required twelve `SQLITE_NOMEM`s. After `325f9d9` one was enough, and 504 was allowed. Its requests also got 429, which it did not allow, on nodes with 24 GiB or less.

**Cause.** Its node took its limit from the machine, and the test no longer sent a refused request again.

**Fix.** The node is given `--memory-mb`, a refused request is sent again, and all twelve must end in `SQLITE_NOMEM`.

**Test.** It passed 14 runs of 14: five on two cores, three on four, and six on a machine with more work than cores, where it took up to 6.7 s of a request's 20. It holds about 3 GB at most.

**Cost.** None.
