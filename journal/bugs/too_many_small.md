# too_many_small: a node with too many active databases collapsed while its peers had room

**Status:** fixed in part. **Kind:** hang.

**How it showed.** One node of three was home to 7,500 active databases, and had memory for about 2,700. Thousands of commits had no answer in a minute, those of ten busy databases among them.

**Cause.** There were four. Placement went by CPU alone. Handovers, at 24 a second, could not have relieved the node in time anyway. Wakes were granted until nothing was free, so the commits of open databases were refused.
And with nothing free every database seemed near refusal, so tiny early checkpoints took the writes that sleeps needed.

**Fix.** Memory for open databases is a third pool that placement balances. A node that is short of memory puts to sleep what is away from home, unless it is busy. Wakes leave a 32nd of the ledger to commits.
An early checkpoint needs 256 KB.

In one run of the script's workload nothing then went unanswered, and the busy databases' p99 was 169 ms. **What is left:** that workload fills 85% of the whole fleet's memory, and some of the crowd still
waited up to 24 s for a wake on the first node. `tests/faults/too-many.toml` has not been run at its full size since.

**Test.** `a_node_whose_memory_is_full_of_databases_passes_shards_on_and_does_not_take_them_back`, `a_node_that_is_short_of_memory_puts_to_sleep_all_but_the_busy_of_what_is_away_from_home` and
`wakes_leave_room_for_the_commits_of_databases_that_are_open`, all in `protocol`. The script was seen to fail without the last two of those changes. The floor of 256 KB has no test of its own.

**Cost.** A ping's answer has a third load. A node holds a 32nd of its ledger less in open databases. A database that leaves a full node wakes cold.

**What failed.** Balancing memory alone left 74 to 89 commits unanswered in three runs: the trickle of handovers kept the peers unsettled, so they never offered room again.
With sleeps in place of handovers all were answered, but the busy databases' p99 was still 13 s, until wakes left them room.

**Attacked.** By reading only, which found nothing more.
