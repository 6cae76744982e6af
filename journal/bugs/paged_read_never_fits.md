# paged_read_never_fits: a small node could never give a large session

**Status:** fixed. **Kind:** broken promise (D92). **Found by** an independent tester.

**How it showed.** On a node of 256 MiB, each read of 40 MB raised `TransactionLost`.

**Cause.** Pages doubled until the node had no room for one, and each new try did the same.

**Fix.** In both clients a page is sized to about 2 MiB by the bytes of the one before. After a lost try, pages have at most an eighth of the rows.

**Test.** `tests/repro/paged_read_never_fits.py`.

**Cost.** More requests for a read of over 32 MiB.
