# Ending an overload

## The problem

A fleet that falls behind should keep working, and be back to normal within 20 s. After a stall of the bucket of 20 s, at about four fifths of its CPU, `05a408a2` was not back 34 s later. After a large spike it could answer nothing at all.
Counters in a trial build showed why.

| what we saw | the change |
|---|---|
| In a stall every attempt went to its owner, and each overdue call had that owner pinged. That filled the cores of 24 nodes before the stall had ended. | An owner with no lease turns a call away after 1 s, not 3. If many come back while the sender has no lease either, the lanes narrow. Calls fell from 5,500 a second to about 1,400, and probes from 4,400 to 200. |
| A retry passed for new at each node that had not seen it. On six nodes, 3,000 attempts a second that seemed new were still shed 20 s after the stall. | Nodes send each other the hashes of what went unanswered. |
| A fifth of all calls were sent back, while others' short waits kept the windows wide. | A very long wait takes up to two places, not half of one. Side by side, calls sent back fell from 120 to 310 a second to at most 60. |
| One retry from each of 24 nodes is a third of a second of an owner's work. | At its floor, the lane of retries rests between calls. This was not measured by itself. |
| A starved node read seconds late, but saw too few retries to call it a flood. | A retry that is read over 1 s late makes a flood, held requests get no tasks while their resets may be unread, and in a large fleet fewer calls that are sent back narrow a lane. |

The last row comes from an earlier attempt that was never released. Alone it was no better than `05a408a2` after a stall on six nodes: 1,233 unanswered against 1, in one run each.

## The runs

Each pair ran at the same time, on four cores each, of which the nodes had two. Both are `quick` builds. The machine's other cores were overloaded, and ours varied by half and more from minute to minute.
Recovery is the lab's `spike_recovery_s`, and *no* means not within the run: 34 s after a stall, or 43 s after the spike. No run had a violation or sealed a healthy node.

| seeds 1, 22, 33 | `05a408a2`: recovery | unanswered | `dd97a3af`: recovery, s | unanswered |
|---|---|---|---|---|
| `stall-busy` | no, no, no | 148; 678; 4,295 | 28, **31**, 27 | 0; 0; **938** |
| the same on 6 nodes, with 2.1 times the rates and 4,000 active agents | no, no, no | 39; 1,453; 1,191 | 14, **no**, 23 | 0; **9,344**; 0 |
| `overload-many` | no, no, no | 24,118; 65,895; 98,766 | **no, no, no** | 9,905; 17,502; **49,862** |
| `spike-small`, seed 1 only | 8 s | 0 | 11 | 0 |

**The 20 s are still missed in eight runs of nine.** What has changed is that work goes on. In `stall-busy` the median new commit took 0.6 to 0.7 s from the fifth second after the stall, where it had taken 7 to 8.
In two runs of `overload-many` the older build fell to no commits at all. The newer one never did, but in the third, whose generator was 1.5 s late, it fell to 28 a second before it rose again.

**The worst run is worse than the baseline:** seed 22 on six nodes. Its generator also took about a fifth more CPU for each attempt, so its cores were probably slower. That is not shown.

In the simulator, with the first four changes switched off and on, on two seeds:

| new commits that wait over 1 s | off | on |
|---|---|---|
| `new_commits_are_served_soon_after_a_stall_of_the_bucket_at_seven_tenths_of_capacity` | 48%, 38% | 3%, 2% |
| `new_commits_get_past_a_backlog_in_a_fleet_of_many_nodes` | 33%, 33% | 6%, 6% |

We first asked for 2%, which was missed. They allow 10%, as the lab does. With the dearer attempts of the older scenarios the first had 27%.

## The cost

- The requests of the stall itself now wait behind new ones. Their median wait grew by 1 to 7 s, and far more in the worst run. In `spike-small` the longest wait was 30 s, against 21.
- After a stall under load the windows begin at their floor, and double with each commit. That is slow on a slow bucket.
- In an overload each node sends up to 25 more messages a second. An earlier build refuses them, which changes nothing else.

## What was dropped

| | why |
|---|---|
| Retries that aim at 25 ms, not 50 | `stall-busy` recovered in 9 and 6 s, though in a quieter minute. But 24 s of simulated reads then took 28, since the owner ran dry. It is the first thing to look at again. |
| A flood whenever any retry is seen; rests in the busy lanes; three times the budget for SQL | One run each showed no clear gain. |
| A calm lane that makes room up to twice its floor, from the earlier attempt | No scenario needed it. |

## What is left

In `overload-small`, clients make 130,000 attempts a second against one core. With the sharing, as before it, the nodes fall half a minute behind in reading, shed all that they read, and commit nothing.
Side by side at `--capacity 1900`, both builds fell to nothing, and the newer one sooner: 163 commits a second in the spike, against 462.
The profile is flat, with 36% in the HTTP/2 libraries and 20% in the kernel. Only skipping frames unparsed would be cheap enough, and [that refuses the wrong requests](own-http2.md#the-problem).
