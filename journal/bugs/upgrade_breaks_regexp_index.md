# upgrade_breaks_regexp_index: an index on REGEXP from `f8073616` disagrees with its rows

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of `0629eded`.

**How it showed.** `f8073616` indexed `x REGEXP '\B'` over the text `aéb`. After the upgrade the index gave that row and a scan did not, and `integrity_check` failed. So it does for `(?i)\w` with U+017F or U+212A.

**Cause.** `REGEXP` is deterministic, so it may be in an index, and a fix changed its answer for those patterns.

**Fix.** A record of format 5 holds the version of the functions with which its indexes agree. With a lower one, the owner looks at the schema before it runs a client's SQL. It checks each table that names such a function, and rebuilds the indexes that are wrong.
A fork or a restore clears the version, since its state may be from before the check. An import does not, since it has passed an integrity check. A glance makes the same look, and claims the database only if that finds a table.

**Options.** To rebuild without a check would take a `txid` from every fork with a sound index. To claim each unchecked sleeper would add two writes and a round trip to its first read. To bring the old answers back would break the indexes that later releases built.

**Cost.** One query of the schema for each upgrade, fork or restore of a database, and for each glance until its next claim. That takes no request to the bucket. A table with such an index is read whole once.

**No request runs on an index that is not known to be sound.** The first fix left three gaps.

| gap | now |
|---|---|
| A fleet of format 4 cannot store the version, and checked nothing | It checks at each wake. That is one query of the schema, and a table with such an index is read whole each time. |
| A table that was too large for the check and the rebuild was served, with a warning in the log | The check is a task of its own, whose statements have an hour each, at its tenant's cost. Requests get 503 meanwhile. To refuse such a table instead would have stopped every large one that is sound, after each fork too. |
| While an index could not be rebuilt, any request with the word "drop" in it ran | Only a request that is all `DROP`s does. |

A table whose check and rebuild both fail, as for want of memory, answers `DAMAGED` until the index is dropped.

**Test.** The simulator's `indexes.rs`. No build of `f8073616` is at hand, so it makes the stale index by changing the operator in a file's schema.
