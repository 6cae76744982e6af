# The baseline

Commit `26a6137`, "Baseline: a fleet with a lease for each node and a log for each entity". It is the
plain protocol that later versions are measured against, and `roost-lab run` works there.

A node holds one lease. An entity has its own log of create-only slots under `log/<name>/<epoch>/`,
with one PUT in flight; what commits meanwhile goes into the next. An heir reads every slot, seals the
next, and restores the whole database into memory. An entity that goes to sleep is written out whole
and its slots are deleted. Nothing is paced: a refused request is sent again, and so is one that has
taken 800 ms.

So each PUT serves one entity, and the bucket's 3,500 writes a second must pay for a slot and later for
its deletion. Only commits that queue behind a PUT share one. The deletes wait for sleep, which flatters
the baseline in any short run.

## Small runs

One run each, on a 32-core machine that was shared with builds.

| workload | result |
|---|---|
| `smoke` | passes; commit p50 148 ms, longest wait 12.4 s |
| `freeze --scale 0.1` | no violations; a moved entity waited up to 16.2 s; 21% of bucket requests throttled |
| the same, before the last fix | 3 violations of P5, longest wait 25.2 s. Stalled requests were waited out, and a log was read in serial batches of 16 |
| `partitions --scale 0.1`, before the last fix | breaks P5: a node cut off from only its peers keeps its lease and is never sealed. The fix does not touch this |

## A steady load

**The baseline's highest sustained rate, its waits there and its writes per commit are not measured
yet.** This attempt gave the shared log's figures and little of the baseline's.

The workload is `peak`'s `agents` group with 6,000 entities, all active, no wakes or creates, and a
third as many reads as writes: 12 nodes, the default bucket, 20 s of warm-up and 25 s timed. On a quiet
32-core machine the baseline and the shared log (`d06d7f5`) ran alternately, three times each. To save
time the four rates ran side by side, each with its own fleet and bucket, under a limit of 165 s.

That was a mistake. In all twelve of the baseline's runs the limit fell in the read-back, before the lab
writes its report: the four fleets kept 27 cores busy on average and had not read their entities back
after more than 100 s. A whole round of the shared log took 63 s. Next time, run one rate at a time and allow
the baseline several minutes.

Figures are medians, with ranges. For the baseline we have only how long its 45 s of load took to end:

| commits/s offered | requests answered | the load ended after, s |
|---|---|---|
| 2,500 | 134,186 (134,182-134,212) | 47.5 (47.3-47.6) |
| 3,500 | 182,693 (182,663-182,735) | 47.3 (47.0-48.0) |
| 4,500 | 230,923 (230,863-230,944) | 51.0 (50.3-51.0) |
| 6,000 | 301,668 (301,342-301,791) | 52.6 (52.2-54.7) |

The tail grows between 3,500 and 4,500, which suggests that throttling sets in there. It does not
collapse at 6,000, probably because longer waits put more commits into each PUT.

The shared log, with no violations, unanswered requests, healthy takeovers or throttling in any run:

| offered | commits/s | commit p50, ms | commit p99, ms | bucket writes per commit | node CPU per request, µs |
|---|---|---|---|---|---|
| 2,500 | 2,517 (2,516-2,519) | 106 (106-107) | 174 (173-175) | 0.447 (0.446-0.464) | 514 (454-602) |
| 3,500 | 3,516 (3,514-3,517) | 106 (106-107) | 173 (172-177) | 0.320 (0.320-0.322) | 469 (416-532) |
| 4,500 | 4,487 (4,485-4,488) | 108 (107-110) | 176 (174-178) | 0.253 (0.251-0.256) | 441 (394-493) |
| 6,000 | 5,952 (5,951-5,952) | 109 (108-112) | 176 (176-181) | 0.191 (0.190-0.195) | 412 (372-445) |

It made 1,124 to 1,167 bucket writes a second at every rate, about half of them deletes. A bare PUT in
the same runs had a p50 of 96 to 106 ms and a p99 of 315 to 601 ms.

## `storm`

One run at full scale, alone on a quiet 32-core machine. It fails, and misses all three marks.

| | measured | mark |
|---|---|---|
| longest wait of a moved entity | unanswered after 60 s | 14 s |
| bystanders' commit p99 | 12.8 s | 1.2 s |
| healthy takeovers | 1 | 0 |
| unanswered requests; violations | 387; 2,282 | 0; 0 |
| commits/s, of 5,300 offered | 5,195 | |
| commit p50, p99 | 1.1 s, 36.5 s | |
| bucket writes/s; per commit; share of requests throttled | 3,494; 0.67; 43% | |
| dollars per million commits | 3.51 | |
| the largest node's memory | 4,975 MiB | |

- **The log takes the whole bucket.** It made 3,416 of the 3,500 writes a second that are allowed, and
  claims and leases compete with it on equal terms. The first unanswered requests were due 21 s before
  the kill.
- **A healthy node lost its lease.** Peers found n4's run out within about 2 s of n0's death, so it had
  been failing to renew before. Its entities moved too.
- **Failover starts late and has much to read.** Sealing of a second term, presumably n0's, began about
  11 s after the kill. Its heirs then need 9 GB of whole databases and every slot of 2,000 logs before
  those entities all answer. The victims' commit p99 was 50.6 s.
- **The read-back did not succeed.** The test bucket itself failed 333,720 requests during it; we did not
  keep its log, and suspect its limit of open files. The violations that we looked at were all
  `Unreadable`, with no answer. We did not count them by rule, so this run neither shows nor rules out a
  lost write.

The first shared log (`38db0d4`) failed `storm` too, in one run on the same machine. It had sealed n0 about
7 s after the kill, but some 55 s after the kill it began to seal healthy nodes, at least four, because they
could not write to the bucket. Its 150 s of load took 269 s to end, and a limit of 420 s cut off its
read-back, so there is no report.

## `peak`

Not measured yet.
