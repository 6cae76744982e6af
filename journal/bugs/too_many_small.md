# too_many_small: a node with too many active databases collapsed while its peers had room

**Status:** fixed in part. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** One node of three was home to 7,500 active databases, and had memory for about 2,700. Thousands of commits had no answer in a minute, those of ten busy databases among them.

**Cause.** There were four. Placement went by CPU alone. Handovers, at 24 a second, could not have relieved the node in time anyway. Wakes were granted until nothing was free, so the commits of open databases were refused.
And with nothing free every database seemed near refusal, so tiny early checkpoints took the writes that sleeps needed.

**Fix.** Memory for open databases is a third pool that placement balances. A node that is short of memory puts to sleep what is away from home, unless it is busy. Wakes leave a 32nd of the ledger to commits.
An early checkpoint needs 256 KB.

After that nothing went unanswered, but some of the crowd still waited 24 to 27 s. The shards were spread evenly by then, and the fleet was simply full, so each wake needed a sleep. Sleeps took their turns at the bucket as checkpoints,
and a wake that is refused waits in no queue. So no client seemed to be waiting: the log kept its pace, no node borrowed from its peers' shares, and a fifth of the bucket's limit lay unused.
Now, while memory is crowded, checkpoints and sleeps take their turns as clients do.

| the script's workload, one run each | commit p99 | longest wait | attempts refused |
|---|---|---|---|
| before | 11 s | 27 s | 5,705 |
| after | 0.5 s | 1.2 s | 0 |

Before this last change, `tests/faults/too-many.toml` at its full size left nothing unanswered in three runs, but one of them had a wait of 58 s. With it, at `3bd8955`, three runs met every mark, and the longest wait was 1.4 s. `b536d18` collapsed in six runs of six.

**Test.** `a_node_whose_memory_is_full_of_databases_passes_shards_on_and_does_not_take_them_back`, `a_node_that_is_short_of_memory_puts_to_sleep_all_but_the_busy_of_what_is_away_from_home` and
`wakes_leave_room_for_the_commits_of_databases_that_are_open`, all in `protocol`. The script was seen to fail without the last two of those changes. The floor of 256 KB has no test of its own.
`sleeps_that_make_room_for_wakes_borrow_the_writes_that_peers_do_not_use`, in the simulator's `memory.rs`, has a quarter of its requests refused without the turns.

**Cost.** A ping's answer has a third load. A node holds a 32nd of its ledger less in open databases. A database that leaves a full node wakes cold.
While memory is crowded the log may slow, as it does for wakes, and the bucket answers some 503s.

**What failed.** Balancing memory alone left 74 to 89 commits unanswered in three runs: the trickle of handovers kept the peers unsettled, so they never offered room again.
With sleeps in place of handovers all were answered, but the busy databases' p99 was still 13 s, until wakes left them room.

**Attacked.** By reading only, which found nothing more.

**Attacked,** in the simulator. A client's turn also held a client's room on the link, while the checkpoint waited for a large commit whose upload needed that same room. Eight databases that wrote 600 KB at a time
on a crowded node, over a link of 5 MB/s, stopped each other so, and got 504. So did thirty at 20 MB/s. A checkpoint now waits only for its token as a client, and keeps to its own queues on the link
(`checkpoints_on_a_crowded_node_leave_room_on_the_link_for_what_they_wait_for`, which fails without that).

That mend was attacked by reading only, which found nothing.

**In format 4,** before history had archives, the script's fleet sat at the bucket's limit on writes, and the crowd waited up to 25 s. Its ten busy databases have two requests a second, which is too few for a handover, so they sleep and wake in that queue.
Their p99 was about 240 ms in three runs and 16 s in a fourth. Probably one of them moved late in that run; its logs were not kept. With archives, one run had 252 ms.

**Why the script fails now and then.** `f8073616` held in all of 16 runs on four cores, twelve of them beside other copies. Two copies on one core both failed, with about 2,400 requests unanswered. No attempt got 429: all timed out.
The cause is not memory. The workload begins with every database on one thread. If that thread falls behind in the first seconds, the requests of that time stay unanswered to the end while newer ones are served, as in [retry_collapse](retry_collapse.md). That is not fixed here.

A second weakness failed no run. On a slow machine the first rebalance comes after 3 s, for CPU, and moves only half of the shards. In one such run the peers then made no offer for a minute, probably because handovers unsettled them until they were short of memory themselves. The crowd waited up to 7 s in such runs.

**The test of what is left.** A full fleet refuses wakes for the same reason as in [wakes_past_the_limit](wakes_past_the_limit.md), whose test is expected to fail. None shows that it does so at half the rate.
