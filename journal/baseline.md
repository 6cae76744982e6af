# The baseline

Commit `26a6137`, "Baseline: a fleet with a lease for each node and a log for each database". It is the
plain protocol that later versions are measured against, and `roost-lab run` works there.

A node holds one lease. A database has its own log of create-only slots under `log/<name>/<epoch>/`,
with one PUT in flight; what commits meanwhile goes into the next. A successor reads every slot, seals the
next, and restores the whole database into memory. A database that goes to sleep is written out whole
and its slots are deleted. Nothing is paced: a refused request is sent again, and so is one that has
taken 800 ms.

So each PUT serves one database, and the bucket's 3,500 writes a second must pay for a slot and later for
its deletion. Only commits that queue behind a PUT share one. The deletes wait for sleep, which flatters
the baseline in any short run.

## Small runs

One run each, on a 32-core machine that was shared with builds.

| workload | result |
|---|---|
| `smoke` | passes; commit p50 148 ms, longest wait 12.4 s |
| `freeze --scale 0.1` | no violations; a moved database waited up to 16.2 s; 21% of bucket requests throttled |
| the same, before the last fix | 3 violations of P5, longest wait 25.2 s. Stalled requests were waited out, and a log was read in serial batches of 16 |
| `partitions --scale 0.1`, before the last fix | breaks P5: a node cut off from only its peers keeps its lease and is never sealed. The fix does not touch this |

## The most that it sustains

About **3,500 commits a second**, a twelfth of the peak, and only while it puts off its deletes. The workload is `peak`'s `agents`
group with 6,000 databases, all active, and a third as many reads as writes: 4 nodes, the default bucket, 20 s of warm-up and 40 s
timed. One run each, each alone on an 8-core virtual machine. None had a violation.

| offered | commits/s | p50, ms | p99 | longest wait | bucket writes per commit | throttled |
|---|---|---|---|---|---|---|
| 2,500 | 2,513 | 113 | 567 | 1.4 s | 0.96 | 0 |
| **3,500** | **3,493** | **116** | **583** | 3.6 s | **0.95** | 0 |
| 4,500 | 4,377 | 351 | 7,664 | 34 s | 0.80 | 50% |
| 6,000 | 5,598 | 583 | 16,329 | 43 s | 0.62 | 61% |

No database slept in these runs, so no slot was deleted. Paying for those would about halve the rate. Past the limit it does not
collapse at once, because longer waits put more commits into each write.

A first attempt gave no figures. It ran four fleets side by side under a time limit, and the baseline's read-back, which reads
every slot of every log, takes minutes.

## Against the shared log

The same workload at 6,000 commits a second, on a quiet 32-core machine. The baseline and the shared log (`aed56fe`) ran alternately,
three times each. Medians, with ranges:

| | baseline | shared log |
|---|---|---|
| commit p99, ms | 16,771 (15,252-18,926) | **180** (179-181) |
| commit p50, ms | 613 (583-662) | **111** (110-112) |
| commits/s | 5,555 (5,286-5,637) | 5,988 (5,987-5,993) |
| bucket writes per commit | 0.63 (0.62-0.66) | **0.065** (0.065-0.066) |
| dollars per million commits | 3.15 (3.10-3.35) | 0.17 (0.17-0.17) |
| node CPU per request, µs | 685 (627-955) | 292 (277-349) |

This load is past what the baseline can carry, so the ratio of the p99s says only that. At 3,500 commits a second, which both can carry,
the p99s were 583 and 173 ms, on different machines and fleets. No run had a violation. The lab flagged one trouble in each of the baseline's,
which we did not keep; in its other runs that was the test bucket failing requests during the read-back.

## `storm`

One run at full scale, alone on a quiet 32-core machine. It fails, and misses all three marks.

| | measured | mark |
|---|---|---|
| longest wait of a moved database | unanswered after 60 s | 14 s |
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
  been failing to renew before. Its databases moved too.
- **Failover starts late and has much to read.** Sealing of a second term, presumably n0's, began about
  11 s after the kill. Its successors then need 9 GB of whole databases and every slot of 2,000 logs before
  those databases all answer. The victims' commit p99 was 50.6 s.
- **The read-back did not succeed.** The test bucket itself failed 333,720 requests during it; we did not
  keep its log, and suspect its limit of open files. The violations that we looked at were all
  `Unreadable`, with no answer. We did not count them by rule, so this run neither shows nor rules out a
  lost write.

The first shared log failed `storm` too, for another reason: see [carried-log.md](carried-log.md).

## `peak`

One run at full scale on a quiet 32-core machine. It collapses during the warm-up and misses ten of its twelve marks. In the timed part it
made 5 commits a second; 5.8 million requests went unanswered, and 81 terms were lost with no fault at all. There were no violations.

What gave out was the machine and not the bucket's limit: the nodes used 30 cores, and the bucket throttled nothing. We did not profile it. The likely
cause is that the baseline bounds neither its retries nor its connections, so once writes are refused it spends everything on sending them again, and
then misses its leases. With more machines it would still be held to a twelfth of the load.
