# promises_cut_down: docs/guarantees.md stated less than P5 and P6 promise

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** P6 spoke only of SQL, and left out that a tenant within its share is not refused. P5's 20 s began again with any further fault.

**Cause.** `9a0a902` worded P6 by what its tests then checked.

**Fix.** Both are stated in full, with their one limit. Only a fault of the successor begins another failover.

**Test.** None: it is a document. [The list of promises](../../tests/promises/PROMISES.md) names what checks each.

**Cost.** None.
