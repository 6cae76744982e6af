# wait_misses_deletion: a wait took a deletion for a change if the name was soon used again

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A database was deleted under a wait, and written again as soon as that was answered. 39 of 60 waits got 200, where the manual promises 404.

**Cause.** A wait is a series of calls, each of which looks at the database as it then is. The next look needs a wake, and the writer could join that and commit first. Nothing stored told a deletion from an import or a restore.

**Fix.** A deletion leaves its txid in an idempotency record under a fixed key. That outlasts failovers and later replacements for ten minutes, in formats 4 and 5, and a wait lasts five at most.
A wait's first call is now answered at once. If nothing had changed by then, each later call asks about deletions since, and the owner describes the database as missing if there was one. The record is read only if the contents have been replaced since.

**Rejected.** Giving 404 for any txid from before the last deletion needs no first call. But a follower that keeps its txid and tries again would get 404 for good, from a database that exists.
Noting the deletion at the owner that holds the call misses one that follows a failover, or falls between two calls.

**Test.** `tests/repro/wait_misses_deletion.py`, and `a_deletion_ends_a_wait_even_if_the_name_is_in_use_again_before_the_wait_can_look`.

**Cost.** A wait that has to wait makes one more call to the owner, which needs no witness. Waits that begin together share it. A deleted name's record is some 40 bytes longer until its keys expire.
While a fleet still has nodes of `aa27ec44`, a wait or a deletion that one of them serves behaves as before.
