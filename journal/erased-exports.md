# An export holds no deleted data

**The problem.** An export was the stored pages. A fork that was made for a guest, after 1,500 rows had been deleted, exported 1,344 copies of them.

| option | why not |
|---|---|
| `PRAGMA secure_delete` always | It does nothing for what was deleted before, or in an imported file. It also puts every freed page in the log, so dropping a large table would pass a transaction's limit. |
| Clean a fork as it is made | Forks are to share their parents' pages. |
| `VACUUM INTO` for every export | Every export would need twice its size on the node's disk, and send nothing until it was rebuilt. It also runs SQLite on a database that may be in quarantine for crashing SQLite. |
| **Zero the unused bytes as the pages stream** | Chosen. It needs no disk and 12 bytes a page, and the file keeps its length. |

The first three were rejected on paper.

**Overflow tails need a second reading.** SQLite reuses a free page for the end of a chain without clearing it, and only the owning cell knows where the data ends.
That cell may be later in the file. So at the first such page the export scans the rest, and then reads it again. It holds one chunk back, and sends a byte of that every 2 s meanwhile, so that no client times out.

**Search indexes need SQLite.** A deleted word is in live rows: the old segment, and the marker that cancels it. So a database with a virtual table is copied to the disk, and each index is merged there.
`'rebuild'` would fail on a table with no content, and change the answers of one whose external content has drifted. `'optimize'` does neither, but it skips an index of one segment, which can hold markers.
`forced-merge.patch` makes it merge anyway. An R-tree's nodes keep stale cells too, which one `UPDATE` zeroes. `sqlite-vec` clears a deleted row itself.

If SQLite cannot merge an index, the export goes out with that index as stored. Refusing would leave a damaged database with no way out, and any token that may export can read the index's tables with SQL.

## Measured

Files of 48 MB, a debug build, the test bucket with no latency, and eight cores that were fully loaded by other work. Three exports each, in seconds.

| rows | before | after |
|---|--:|--:|
| 500 bytes | 0.6 to 1.6 | 0.8 to 1.6 |
| 10 KB, which overflow | 0.6 to 1.0 | 1.8 to 1.9 |
| in an FTS5 table | 0.7 to 1.5 | 1.1 to 2.0 |
