# shortest_retention_wins: one node's `--retain` destroyed the fleet's history

**Status:** fixed. **Kind:** lost data. **Found by** a review of the limits that the manual admitted.

**How it showed.** A node with a shorter `--retain` expired the history of each database that it owned or visited. With `0`, one commit cleared it all.

**Cause.** Retention was a flag of each node.

**Fix.** It is one of [the fleet's settings](../fleet-settings.md). A node with a shorter flag stays out. While a node of an earlier build is left, upgraded nodes expire nothing.

**Test.** `a_node_cannot_shorten_the_fleets_retention_and_an_operator_can`, and `tests/repro/bucket_reader_becomes_a_node.py` for a rolling upgrade.

**Cost.** One small read for each node every 5 s. Shortening the retention takes a command.

**In the upgrade of a stopped fleet.** The node that stores the first settings expires nothing for 15 minutes, so that the others can state their flags (`tests/repro/first_upgraded_node_is_lax.py`).

**What is left.** A short flag still applies if no node with a longer one starts in that time. For a lone node no fix exists: a restart with a shorter flag is how `f8073616` shortens the retention, so the mistake and the intent give the same bucket and the same flags.

**The end.** What is said above of upgrades no longer holds. No node starts in a fleet that ran without stored settings, until an operator has stated them: see [one old release](../one-old-release.md). `migrate`, in `stored_buckets.rs`, tries the lax flags on the bucket of each such release.
