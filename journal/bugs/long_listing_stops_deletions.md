# long_listing_stops_deletions: a long listing stopped a node's garbage collector

**Status:** fixed. **Kind:** hang. **Found by** an independent tester, on `f8073616`.

**How it showed.** With 17,000 objects in one database and 600 ms a page, nothing that was deleted left the bucket.

**Cause.** All pages of a listing were one attempt, which was started again after 10 s. Deletions waited for searches, in one loop.

**Fix.** A listing reports each key as progress, so only one that stalls is given up, in a node or a command. Searches run beside deletions and beside each other.

**Test.** The script of this name.

**Cost.** None.

**What was rejected.** An attempt for each 1,000 keys would still fail on a store that gives short pages, or that lists in no order.
