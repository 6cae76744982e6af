# one_keyless_node_opens_the_fleet: one node without `--keys` made anyone an admin

**Status:** fixed. **Kind:** security. **Found by** a review of the limits that the manual admitted.

**How it showed.** Whoever reached such a node could use every database of a fleet whose other nodes had keys. One without `--max-token-life` likewise took any token.

**Cause.** A token is checked only by the node that takes the request, by that node's flags.

**Fix.** Both are among [the fleet's settings](../fleet-settings.md). A laxer node stays out, and a keyless one that was there first leaves.

**Test.** `a_node_that_would_accept_more_than_the_fleet_stays_out`, `the_strictest_flags_win_although_a_laxer_node_came_first`.

**Cost.** Giving keys to a keyless fleet is no longer a rolling change. If the first upgraded node of an earlier fleet is keyless, it serves until the second starts, unless `roost fleet set` was run first.
