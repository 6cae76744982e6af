# restart_claims_late: after a whole fleet's restart, a few databases missed the 20 s

**Status:** made rarer, and open: two runs in six had a few that were late just before the third fix, and none in six with it. There is still almost no margin. **Kind:** broken promise (P5). **Found by** the review of `b536d18`.

**How it showed.** In `tests/faults/restart.toml`, 12 to 24 of 60,000 databases were late by up to 1.3 s, in three runs of three. None was at `9353c57`.
After the first fix below, 0 to 3 were. Those were first asked for a write 17 s after the kill, and waited just over 3 s for it.

**Cause.** Each database needs a claim, and the claims take 95 to 97% of the bucket's limit from the moment that the seals end. So the last is as late as the first.
Before it began its seal, a new process waited for three waves of reads in a row, each as slow as the slowest in it, and then for two more in its look at the log. It needs few of those reads.

**Fix.** First, a new process may save up a whole second of writes, which it had been denied by a rule that was meant for reads. That was not enough.

Second, it now lists the members while it reads the fleet's secret, and begins the seal as soon as it has its own last term's record. It writes its next term's record meanwhile.
A look goes on to its second wave as soon as two samples side by side show where the log ends.

A quarter of the fleet, on a quarter of the bucket's limits, on four quiet cores, in turns. Times are from when the first process serves:

| | the six seals end, on average | claims that are made by 16 s |
|---|---|---|
| before | 1.91 and 1.85 s | 12,592 and 12,611 |
| after | 1.42 and 1.41 s | 12,923 and 12,921 |

The bucket takes 875 writes a second there, so the claims are about 0.4 s ahead. The full size, in turns on one quiet machine of 32 cores:

| | late databases, in three runs | longest waits |
|---|---|---|
| `b536d18`, before | 42, 0 and 2 | 15.6, 11.4 and 11.3 s. The host was busy in the first |
| `088e629`, after | 0, 0 and 0 | 9.8, 11.5 and 10.0 s |
| `b536d18`, on another day | 0, 0 and 11 | 11.1, 11.2 and 11.4 s |
| `74c3462`, in turns with those | 0, 0 and **3** | 9.6, 10.2 and 10.5 s |

**There is no margin.** The claims still take nearly all of the bucket's limit. The two late requests that were read had been due 17 s after the kill, and took 3.1 and 3.2 s.
`74c3462` makes more reads in [the seal of a young log](hole_passes_for_the_end.md) than `088e629`. Six runs cannot tell whether that matters.

Third, the nodes' queues ran out up to 2.5 s apart, by chance in placement and in who met a 503. So in a process's first 20 s a 503 takes less of its rate the longer its claims wait, down to a third as much.
And while they wait for over 1.25 s its log slows further, to two segments a second.

That was chosen in a model, which ran the real `Rate` for each of 24 nodes against the lab's latencies and limits. Databases were late in 21 of 100 seeds before, and in 2 after, and the last claims came 0.37 s sooner.
With 80 nodes they came 1.1 s sooner, and **some were still late on every seed.** Ten real nodes with 25,000 databases were restarted five times, on six cores of a busy machine. Three times they ran out of CPU, and thousands were late,
as in a run of `001e154`. The other two ended about 0.2 s sooner than its mean, which is within the noise. That confirmed nothing.

So it was timed at full size: `roost-lab run tests/faults/restart.toml` in the `quick` profile, in turns on a quiet machine of 32 cores. The second pair, on a fresh machine, differs by that fix alone.
These are all the runs. Every violation was a late database, and no request went unanswered.

| | late databases | longest waits, s | failed attempts in the 19th second after the kill | requests that got 503, % |
|---|---|---|---|---|
| `001e154`, before | 0, **23** and 0 | 10.9, 15.9 and 10.6 | 513, 605 and 410 | 0.84, 1.43 and 1.42 |
| `c121529a`, after | 0, 0 and 0 | 10.2, 11.7 and 9.2 | 313, 262 and 185 | 1.28, 1.44 and 1.49 |
| `7c969075`, before | 0, 0 and **1** | 12.3, 11.0 and 11.6 | 496, 507 and 593 | 1.09, 1.30 and 1.33 |
| `54a52c9a`, after | 0, 0 and 0 | 11.4, 11.0 and 10.2 | 268, 145 and 348 | 1.40, 1.34 and 1.36 |

**It stays, for a small gain.** What is left of the backlog near the deadline is about half, and every run after had less than any run before. The backlog falls by about 800 attempts in each second then, so that is about 0.3 s, as the model said.
The other columns prove less. Two late runs against none could be chance, and the longest waits overlap: in the second pair the median after lies within the range before.
Attempts still failed in the 20th second in five of the six runs after, so the bug stays open.

**Test.** `in_a_restart_a_long_queue_of_claims_gives_up_least_to_a_503_and_its_log_most`, in `protocol`, is for the third.
`a_node_that_restarts_seals_its_last_term_without_waiting_for_reads_that_it_does_not_need`, in the simulator, and
`the_first_nodes_of_a_restart_to_end_their_seals_use_the_writes_that_the_others_cannot_yet`, in `protocol`. They test the mechanisms. The 20 s are `tests/repro/fault_workload.py`, which needs a large machine, and is expected to fail now and then. `tests/repro/small_fault_workload.py` plays it on four cores, and holds in format 5, which has [wills](../wills.md).

**Cost.** None seen for the first two. With the third, commits on a node that has just started wait up to a quarter of a second longer while its claims queue, and in the model a restart meets 2.9% of 503s in place of 2.4. The real runs above met slightly more too.

**What failed.**

- *Claims during the wait for the read lease.* We had read 1.85 s for that wait in the nodes' logs. That was the lab's own restart before it reads everything back, with idle logs and a bucket that has no latency.
  After the kill the wait ends 0 to 0.4 s after the fence. That is too little for a record that must tell its next claimant to wait too.
- *Needless writes.* Beside the claims there are four segments a second for each node, and a pack and a renewal every 3 s. A slower log would delay the first commits by as much as it gains.
- *A fairer order.* Near the end the nodes' queues differ by up to 2 s. In a model of 24 nodes, over 60 seeds, a rate that grows with the square of the wait shortened the worst wait by 0.15 s, with up to twice the 503s.
  Counting the claims that wait to read added nothing, and telling neighbours one's queue gained 0.3 s.
- *Deeper cuts for short queues, and a faster increase while no 503 comes.* That gained 0.5 s in a model whose 503s came back in 30 ms. On ten real nodes, over ten restarts each, it lost 0.2 s.
  A 503 takes as long as any reply, and with that in the model the gain was gone there too.
- *Smaller cuts for long queues in every failover.* A bucket with a fifth of the stated limit then refused 36% of requests, in place of 28. Hence the 20 s.
- *Ignoring the 503s of requests that were sent before the last cut* gained nothing in the model.
- A tenth of the size passes before and after, since `--scale` leaves the bucket's limits as they are.

**Attacked.** On a sound bucket, by reading and by new seeds, a look that ends early misses nothing: the seal takes every slot from the watermark on, and waits anew for a later segment. No seal begins before the fleet's secret and its policy have been read; only reads do.
But the look had also carried a seal past removed segments, which was [hole_passes_for_the_end](hole_passes_for_the_end.md). Its fix adds a listing to the seal of a young log, and came after the runs above.
