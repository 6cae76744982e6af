# One commit between two nodes

## The problem

A turn of three model calls, two tools and an approval is two runs, and waited for the bucket 11 times: two reads, two checkpoints before the first node, one after each of five nodes, the question and the answer.
Each node's result was also a commit of its own, beside its checkpoint, so the turn sent 17 requests.

Saves that overtook each other needed rules of their own: which was a run's last, and what to do with one that came after the lease's release.

## The design

**A graph's saves join one commit.** The loop begins each save once the one before has joined, and the commit is sent when the graph waits for it, or else after 25 ms. A graph has one commit in flight, so its saves apply in order.
Its first takes the lease, and its last releases it. Each `put` still returns only when it is durable, since a subclass may act on that. If a commit is refused, its saves are sent one by one, so that a checkpoint's fault loses no tool's result.

**A graph's start does not wait** unless it has a router. It only copies the input, so the input's three saves are one commit.

**A graph's first read is quick.** It trusts a clock, but nothing rests on that. Every graph then makes a save, if only an empty one, which is refused unless the thread's stamp is the one that was read, and nothing leaves the run before that save.
An error that comes before any save, such as `ANSWER_IN_USE`, is raised only after a default read has found the same stamp. Reads by hand, and later reads of history, are default reads.

**A step whose nodes are all in `no_side_effects` does not wait.** What they stream is held until the state that they read is durable, and so is the start of a task or a subgraph that they call. Only the outermost graph can hold its stream, so only there does the mark count.

## What it gains

Commits are counted through a proxy by `test_a_turn_waits_for_the_bucket_this_often` and its twin in `waits.test.ts`. They are the same in both languages.
Times are medians of seven turns on a warm thread, in three alternating runs, with nodes that take no time. The fleet is `roost dev --latency cloud`, on four cores of a busy machine, where a lone commit took 84 to 107 ms. `clients/python/tests/approval.py` has the turn.

| saver | requests | waits | Python, ms | TypeScript, ms |
|---|---|---|---|---|
| `aa27ec44` | | 11 | 1,213 to 1,278 | not run |
| `ab015441` | 17 | 11 | 1,182 to 1,312 | 1,221 to 1,312 |
| this design | 10 | 8 | 851 to 908 | 880 to 918 |
| with the model marked | 7 | 5 | 584 to 615 | 583 to 643 |

By count, the quick reads save two waits, the start one, and the mark three. They were not timed apart. Gathering a result with its checkpoint saves requests, and no wait.

**It costs a wait when a result comes while its graph's commit is in flight.** That takes back the read's gain for a wide fan-out. In Python, the same way but with five runs each:

| | `ab015441` | this design |
|---|---|---|
| twenty tasks at once, of up to 100 ms each | 586 to 678 ms | 543 to 623 |
| a node, and then four at once, of up to 200 ms each | 841 to 856 | 524 to 570 |

Parallel branches that each call a chain of quick tasks can take turns, and so wait twice for each. That was not measured. Parallel subgraphs have commits of their own.

## What else was weighed

None of these was built.

| option | why not |
|---|---|
| Send no read, and start from what the worker last saved | It helps only if the same worker has the next turn. Otherwise the run must begin again unseen, after its callbacks have fired and a marked model has been paid for. |
| `put` returns before its commit | Simpler, but a subclass that reports a save could report one that is then lost. |
| One commit in flight for a whole run | Parallel subgraphs would take turns, and each of their steps wait twice. |
| No 25 ms | A result must not wait for a slow neighbour, nor for a save that a subclass holds back. |

## A wrong guess

**That the savers would shrink.** Order removed the rules for last and overtaken saves, and [questions' ids](questions-by-value.md) removed their records. But the outbox, the marks, and the guards that were added at the same time are more: each saver grew by about 550 lines.
