# uploads_fill_the_disk: one tenant's uploads got another's import refused

**Status:** fixed. **Kind:** broken promise (P6). **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** Eight stalled uploads of one tenant filled a node's disk, and another tenant's import got 503 there for as long as they stayed.

**Cause.** Whoever wrote last was refused, and not whoever held the space.

**Fix.** An upload's files are charged to its tenant. A write that finds the disk full takes the largest file of the tenant that holds the most, if that is more than its own tenant holds, and tries again.
No fixed share is needed, so a tenant that is alone can still use the whole disk.

**Test.** `a_tenants_stalled_uploads_leave_room_on_the_disk_for_anothers_import`, in the simulator.

**Cost.** An upload can get 503 after its bytes were taken in. The disk's cache is still shared by all, which costs time.

**Attacked.** On a real file system of 100 MB, an import took the space of one of two stalled uploads. That one got 503 and left no database, and the other was completed.
Of 48 imports of 20 to 45 MB by six clients at once, 31 got 503; each database was then whole, as its last accepted file. The space all came back.
The cache is never evicted for an upload: with `--disk-mb` above the disk's size, it filled the disk and nearly every import got 503.
