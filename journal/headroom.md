# Whether a fleet could lose a zone, or restart, in time

## The problem

`cold-start` was short of reads, and `zone-loss` of CPU. An operator could learn either only from the failure itself.

## The options

| | |
|---|---|
| A rule of thumb for each resource, such as databases for each read of the budget | It ignores which databases are asked for, and the backlog that grows while the claims go on. |
| A drill that reads what a takeover would | It costs the bucket as much as the failure. |
| **A fluid model, from what each node reports that it holds** | Built, as `protocol::headroom`. A resource has caught up when what it can spare covers all that has been asked of it so far. |

The model's constants (2 ms of CPU for a claim, 200 MB replayed in a second of CPU, ten round trips) are guesses.

## Beside runs

In the simulator, with three nodes and 60 databases, a test holds both estimates to between 1 s under and 3 s over what then happens.

On real nodes we asked a few seconds before each fault. The lab reports the longest wait of one request, and not when the last was over, so these bound the error only loosely.

| | the estimate for the loss | the longest wait | the estimate for a restart |
|---|---|---|---|
| `many-nodes`, two runs | 5 s | 4.3 and 4.0 s | 5 s |
| `zone` | 11 s | 2.5 s | 24 s, short of writes |

For `zone` it errs on the safe side. It assumes a silent death where these were kills, and requests that are spread evenly where these are not.

## On both sides of the limit

Three nodes in three zones had 900 databases of 1 to 2 MB, with 450 commits a second, in format 4. We asked `roost status` in the last 4 s before each fault. One run each, the four side by side on four cores:

| the bucket's reads a second | the fault | it said | the longest wait | P5 |
|---|---|---|---|---|
| 300 | a zone loses power | yes, about 7 s | 5.6 s | kept |
| 300 | all restart on empty disks | yes, about 12 s | 5.8 s | kept |
| 70 | a zone loses power | yes, about 16 s | 9.3 s | kept |
| 70 | all restart on empty disks | no, about 35 s, short of reads | 30.7 s, ending 36 s after the fault | 604 violations |

All four verdicts were right. On a tenth of `target-slice` it said 6 s before a zone's loss that cost 4.6. No run has tested a verdict of too little CPU or memory.
It takes each thread for a core, so it says yes too readily of nodes that share their cores.
