# export_outgrows_quota: an export with a search index was too large to be imported again

**Status:** fixed, but for [a merge that needs more room](merged_index_outgrows_quota.md). **Kind:** lost data. **Found by** an independent tester, also as `export_outgrows_limit`.

**How it showed.** A database of 6.6 MB was exported as 9.8 MB. The manual's export, deletion and import then left a tenant that was within its quota with no database. Near 4 GiB, a backup's export could not be imported at all.

**Cause.** An export merges each search index in a copy. The merge writes the new index at the file's end, and the old one stays as free pages.
Near 4 GiB a node's merge also failed for the limit, so its export kept the deleted words.

**Fix.** `engine/src/export/shorten.rs` moves the pages beyond the old end into free ones. Nodes, forks and `export --bucket` all use it, and the copy may be twice the limit meanwhile.
A node sends the database unmerged if the result is still longer and nothing was deleted. The manual now imports the file over the database before it deletes that.

| option | result |
|---|---|
| `VACUUM INTO`, as forks did | Needs a second file, so a node with a full disk would still send the long one. It also needs every function that the schema uses. |
| Drop free pages in the import | The file is refused for its length before it is read. |
| Move the tail | Chosen. It reads only the index's own pages, and forks need no second file any more. |

**Tests.** `tests/repro/export_outgrows_quota.py`, also with `bucket`. In the engine's `export.rs`, `a_database_at_the_limit_is_exported_without_its_deleted_words_and_imported_again` has a limit of a few megabytes,
and `a_purge_adds_no_page_that_the_merged_index_does_not_need` has random indexes. The finder's script held at 4 GiB, and at 1 GiB, where the merge crosses the page that SQLite never uses.

**Cost.** The merged index is written once more. On a node with no disk, that holds it in memory twice.
