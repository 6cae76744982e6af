# paused_with_unpaid_memory: requests waited for a thread with megabytes that nobody had paid for

**Status:** fixed. **Kind:** crash. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** On a node of 512 MB, 80 small queries took it to 954. Each had 250 columns whose declared type was 20,000 control characters, and wanted no rows. 240 calls of `randomblob(16000000)` took it to 583.

**Cause.** Three buffers of the engine's own were not charged, or only later. The columns of a reply, up to 32 MiB, were counted with its first row or after its statement. `randomblob` made its bytes and then had SQLite
copy them, and the request was offloaded in between. And a script was copied whole. Any number of requests can be paused in those states.

**Fix.** Columns are charged as they are written, a reply before its request may pause, and a script before it is copied. `randomblob` fills a block of SQLite's.

**Test.** `crates/engine/tests/uncharged.rs` holds the process's memory against the ledger whenever a request pauses. All three cases failed before the fix. The real node's peaks are now 375 and 179 MB, in one run each.

**Cost.** One call for each column of a reply. A script counts once more against its tenant's share.

**What failed.** Nothing else was tried.

**Attacked.** Only read, beside a run of its tests. Nothing was found. Columns still go uncharged once a request has reached its own limit, but they are at most one reply's worth, and it has paid for all the rest of that limit.
