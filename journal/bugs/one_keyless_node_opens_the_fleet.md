# one_keyless_node_opens_the_fleet: one node without `--keys` made anyone an admin

**Status:** fixed. **Kind:** security. **Found by** a review of the limits that the manual admitted.

**How it showed.** Whoever reached such a node could use every database of a fleet whose other nodes had keys. One without `--max-token-life` likewise took any token.

**Cause.** A token is checked only by the node that takes the request, by that node's flags.

**Fix.** Both are among [the fleet's settings](../fleet-settings.md). A laxer node stays out, and a keyless one that was there first leaves.

**Test.** `a_node_that_would_accept_more_than_the_fleet_stays_out`, `the_strictest_flags_win_although_a_laxer_node_came_first`.

**Cost.** Giving keys to a keyless fleet is no longer a rolling change.

**In an upgrade.** A request that an earlier node forwards shows whether it had a token. On the first that has, a keyless upgraded node stores that tokens are required, and leaves (`tests/repro/first_upgraded_node_is_lax.py keyless`).

**What is left.** Until such a request comes it serves anyone, unless `roost fleet set` was run first (the variant `idle`, which is expected to fail). Neither the bucket nor an earlier node's reports say whether that has keys, so refusing sooner would stop every keyless fleet's upgrade.

**The end.** What is said above of upgrades no longer holds. No node starts in a fleet that ran without stored settings, until an operator has stated them: see [one old release](../one-old-release.md). `migrate`, in `stored_buckets.rs`, tries the lax flags on the bucket of each such release.
