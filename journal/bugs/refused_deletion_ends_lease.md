# refused_deletion_ends_lease: a deletion that got 404 ended fences and freed leases

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, before format 5 was released.

**How it showed.** A lease was taken on a name with no database. A `DELETE` got 404, the holder was then fenced, and a rival got the lease within its `ttl`.

**Cause.** A deletion of nothing is still a replacement, so that its key is bound. It took the path of an import, which ends every fence.

**Fix.** It carries over all that the record has folded from entries: leases, handouts and the due time.

**Test.** The script of this name.

**Cost.** None.
