# The fault tests after the fixes

Most of the lab's faults and the gray scenes had not been played since the [fixes](bugs/README.md) that followed `b536d18`. Here is every run, the failed ones too, by someone who wrote none of that code.
No run showed a lost write, a wrong answer or the seal of a healthy node. One found [a new bug](bugs/slow_requests_livelock.md).

All are of `6eb8f3a` in the `quick` profile, unless another commit is named. The lab and the check of the promises had 8 cores of a virtual machine of 32, and the lab kept its data in memory (`--scratch`).
The other cores were building and testing, which slows these too, so the waits are not those of a quiet machine. Runs marked * also shared their 8 cores with other tests, by mistake.

## The check of the promises

The checker was the one that was saved with the list of promises. In each run 76 promises held, none was broken, and no record decides the other 35.

| commit | seed | requests | acknowledged writes | faults | longest wait of a write, as P5 counts |
|---|---|---|---|---|---|
| `6eb8f3a`* | 9201 | 167,292 | 59,818 | 20 | 10.3 s |
| `ea4c990` | 9204 | 170,859 | 60,808 | 21 | 15.9 s |
| `af41e4f`* | 9301 | 167,449 | 61,360 | 21 | 9.8 s |
| `af41e4f`* | 9302 | 160,868 | 59,272 | 21 | 13.9 s |
| `af41e4f`* | 9303 | 165,434 | 59,974 | 23 | 17.1 s |

The three of `af41e4f` ran side by side, each with 8 cores and a network namespace, while a build used most of the same cores (load average up to 53). Their records were also read for what the checks let pass:

- The wait of 17.1 s was a client that tried a frozen node and then a cut-off one, for 8 s each. Its third try took 0.4 s. No try of a write through a sound node failed later than 9.3 s by P5's clock.
- Through sound nodes, 24 requests got a 504 and 4 a 503, and 1,700 to 2,400 a run got no reply before their client gave up.
- With no fault in the last 10 s, the greedy tenant got five of those 504s, and one request of seed 9301, 2 s into the load, outlasted its client's 4 s. Its cause was not found. The others with no reply then were of clients that give up within 0.15 s on purpose.
- No request got a 500, no node panicked or ended by itself, and the largest held 371 MiB of its 1,024. Drains took 4.2 to 11.7 s.

## The lab

The workloads are unchanged. *Lag* is `generator_lag_p99_ms`, so the load was on time in all of these. None had a violation during its load.

| workload | longest wait | commit p99 | lag | nodes' cores | result |
|---|---|---|---|---|---|
| `random.toml`*, 100 faults, seed 9202 | 12.6 s | 5.6 s | 1.9 ms | 1.7 | passed |
| `partitions` | 14.2 s | 3.2 s | 1.9 ms | 2.3 | passed |
| `grey` | 6.8 s | 320 ms | 1.9 ms | 2.0 | passed |
| `deploy` | 1.7 s | 197 ms | 1.8 ms | 2.4 | passed |
| `freeze` | 4.6 s | 917 ms | 2.0 ms | 3.4 | missed its mark of 4 s |
| `hot-kill` | 8.8 s | 7.0 s | 1.9 ms | 2.0 | missed its mark of 7 s |
| `storm` | 10.5 s | 1.1 s | 2.0 ms | 3.0 | missed its mark of 8 s, and **897 databases were not read back** |
| `spike` | **160 unanswered** | 51 s | 4.5 ms | 4.3 | **failed** |
| `spike`, again, to profile it | 59.0 s | 49 s | 4.9 ms | 4.2 | passed |
| `spike` at `b536d18`, profiled too | 57.6 s | 48 s | 4.6 ms | 4.1 | passed |
| `overload-one`, `--capacity 354` | 130,515 unanswered, which an overload allows | | 2.0 ms | 2.3 | recovered in 80 s, and so missed its mark of 55 |

**`storm`.** The read-back sent 1,536 scans at once to a node with one thread, where [they all ran out of time](bugs/slow_requests_livelock.md), over and over. So this run says nothing about what those 897 held.
The same read-back with no fault failed at `ea4c990` too, and passed with two threads.

**`spike`** is at the edge of what this machine can do, and the run that passed does not undo the one that failed. Its comment expects the spike to be one and a half times capacity. Here the fleet did about 6,600 requests a second,
so it was nearly three times, and the backlog lasted 61 s. The busiest databases want more than an equal share even before the spike, so they catch up last, and some of their requests wait for the whole overload. Clients give up after 60 s.
It is no regression: `b536d18` takes 826 µs a request against 875 and 844, and its profile has the same shape, with `length()` and the copying of pages at the top.
One more run was void, since it gave a node of `b536d18` databases in the newer format.

**`overload-one`.** `capacity.py` found the fleet unharmed at 236, 307 and 354 commits a second, and harmed at 400, 377 and 366. Goodput was 1.10 of capacity, and 0.93 in its worst 10 s.
The others' p99 went from 170 to 174 ms, nobody was refused, and the largest node held 732 MiB of its 3,072.

## `peak-kill` on too few cores

A run of `b536d18` on a slow machine had 48 violations, whose kinds were not kept. These runs are shortened to 60 + 90 s, so the kill comes at second 120.

| `--scale` | nodes | commits a second, of those offered | lag | longest wait | violations |
|---|---|---|---|---|---|
| 0.30* | 24 | 12,078 of 12,000 | 30 ms | 7.4 s | 0 |
| 0.33 | 27 | 7,343 of 13,200 | 31 s | 396,340 unanswered | 9,343, all `SlowFailover` |
| 0.37* | 30 | 136 of 14,800 | 44 s | 1,171,871 unanswered | 30,864, all `SlowFailover` |

**They are all P5's lateness.** Every touched database was read back, and no other rule was broken. Nor is the failover the cause: most of the requests that `violations.txt` names were already waiting before the kill.
The check holds a database to P5 once a fault hits its owner or finds it in transit, and cannot tell why it is late.

At 0.30 the cores are 97% busy, and the fleet keeps up. At 0.33 it kept up for 45 s and then slipped behind, 28 s before the kill. Attempts began to time out, each retry took CPU from the work, and within 50 s commits had
fallen from 13,400 a second to almost none, while 60,000 attempts a second failed. The load never fell, and the fleet did not recover. At 0.37 the same happened in the warm-up.

That is the collapse of [overload_all](bugs/overload_all.md), and it shows that cheap requests need no threefold overload for it: a few percent is enough. Shedding then counted a flood from 8,000 abandoned requests a second for each thread.
Here a node had a quarter of a core, and was overwhelmed by 2,500. The generator was starved as well, so some of its timeouts were its own. Shedding has been rewritten since, and these runs were not repeated.

The 48 cannot be read any more. That run's longest wait was 47 s, so they were very likely a milder case of the same.

## The gray scenes

All 215 passed, once each, with seed 9203. They ran four at a time on the busy cores, where a thread waited up to 0.52 s in a second.
By P5's clock no gap and no chore took over 13.5 s, except the chores of the two scenes with a commit of 60 MB at 7 MB/s, which are allowed time for their bytes (21 and 35 s).

On `ea4c990`, 50 of them were played again with seed 9205, above all those of seals, of links between peers and of denied deletes. All passed, and the longest wait was 11.5 s.

## At `79fc3cf`

| run | cores | result |
|---|---|---|
| the check of the promises, seed 9401 | 8, of a busy machine | 76 held, and none was broken. |
| `storm` | 8, of a busy machine | No violation, and all 8,000 databases were read back. It missed its mark of 8 s, with 9.4. |
| `spike` | 8, of a busy machine | **Failed,** with 4,874 requests unanswered and no violation. |
| `spike` again, beside `6eb8f3a`, to compare them | 8 each, of a quiet machine | Both passed. Goodput was 3,785 a second, against 4,072. |
| `peak-kill`, full size | all 32 | **Failed,** with 9,947 violations, all of them P5's lateness, and 2,534,668 requests unanswered. Nothing was lost, and no healthy node was sealed. |

In `peak-kill` the commits' p50 had crept from 123 to 169 ms by a quarter of a minute before the kill. From about the kill on it was over 16 s, and the fleet had not recovered when the run ended two minutes later.
Nodes, bucket and generator took 30.6 of the 32 cores, and the generator fell 54 s behind. So the machine was too small, and this looks like the collapse of the starved runs above, which shedding by request has not ended.
`b536d18` once passed this test on another machine of 32 cores, and collapsed when it was later run on this one. [The bug's page](bugs/retry_collapse.md) has the causes.

## At `19f6f64`

Each run had 8 cores of a busy machine, unless it says otherwise. None showed a lost write, a wrong answer or the seal of a healthy node.

| run | result |
|---|---|
| the saved check of the promises, seed 9501 | 76 held, and none was broken. 55,027 writes, 22 faults, and a longest wait of 10.0 s. With no fault near, only the greedy and the rate-limited were refused. |
| the present one with `--more-faults`, seed 9504, on crowded cores | **Failed:** three calm requests of 245,368 [got 429 too soon](bugs/waiting_writers_called_slow.md). Every other check held. |
| `neighbours` | Passed, with every mark. No calm request was refused, and the largest node held 2,318 MiB of its 3,072. |
| `too-many` | Passed, with every mark. The longest wait was 1.4 s, and the largest node held 1,914 MiB. |
| `overload-one`, `--capacity 354`, not measured again | No violation. Goodput was 1.04 of capacity, and the others' p99 went from 172 to 174 ms. It recovered in 86 s, and so missed its mark of 55. |
| `zone`, on 24 crowded cores, of which it got 8 | **Failed,** with 59,774 violations, all P5's lateness, and 1,059,097 requests unanswered. |
| `brownout`, likewise | **Failed,** with 1,021,514 requests unanswered and no violation. |
| `zone --scale 0.4` | **Failed,** with 21,227 violations, all P5's lateness, and 276,810 requests unanswered. |
| `brownout --scale 0.4` | No violation, and every request was answered. It missed its mark of 22 s, with 27.8. |
| the full audit, seed 9502, beside `hostile.py --long`, seed 9503 | Both passed. The longest failover took 10.1 s, and a bystander of the hostile tenant waited 1.1 s at most. |
| `greed.py files`, four times | All held. |
| the slow scripts, on crowded cores | All held: commit_repeated_late, damaged_cannot_be_deleted, frozen_repeat, frozen_socket, given_up_database, late_layer, quarantine_trap, replies_escape_quota, slow_import_repeat and young_transaction_expires. |

**`zone` and `brownout` at full size collapsed in their warm-up,** before any fault, so they say nothing about their faults. Commits fell to none and stayed there, and nearly every failed attempt was a timeout and not a refusal.
It is the collapse of `peak-kill` above. Scaled to 0.4, `zone` has ten nodes and still kills eight, which leaves two threads for 8,000 requests a second. They served under a quarter of that.

**`greed.py files`** served no import in two earlier runs on a crowded machine. That needs no stall: the 32 imports share the CPU equally, and so end together. In three more runs, on crowded cores, each import was timed.
Three or four were refused for memory, and all the rest were served, between seconds 8 and 14, or between 14 and 18 on a single core. A machine that is slower still serves none in the scene's 20 s.

**The check of the promises has grown** by late copies of requests that failed or did nothing, imports and deletions under writers, changes of rules and their late copies, requests past their date, and another tenant's use of a key.
On `b536d18` (seed 9505, 130 s) each of these found its bug, except the replacements under writers, which have only been seen to catch a doctored record.

## At `6771126`, `cf92b9d` and `fc3428e`

| commit | run | result |
|---|---|---|
| `6771126` | the check of the promises, seed 1, on crowded cores | 78 held, and none was broken. The longest wait was 9.2 s. |
| `cf92b9d` | the same with `--more-faults`, seed 9507 | 78 held, and none was broken. 103,250 writes, 35 faults, and a longest wait of 16.5 s. |
| `cf92b9d` | `zone` with its 24 nodes, and 0.3 of its databases and load | Passed. 5,923 databases moved, and waited 2.3 s at most. |
| `cf92b9d` | 22 of the scenes of `shares.py`, seed 9506, two at a time | All passed. No calm request got 429, and the longest gap in a database's writes was 9.2 s. |
| `fc3428e` | the check of the promises, seed 1 | 78 held, and none was broken. The longest wait was 9.0 s, and `--self-test` caught every lie. |

Those scenes were `quota-tricks`, `weak-tokens`, `largest-requests`, `guest-*`, `hoarded-*-4`, `imports-quiet`, `frames-quiet`, `waiters-drains` and `moves-kill-source`; `exports`, `stops`, `mixed`, `runaways`, `blobs` and `bursts` with kills;
`forks`, `memory` and `long-replies` with freezes; and `quota` and `crowd` with cuts. The other three hundred or so were not played.

## At `120497b`

| run | cores | result |
|---|---|---|
| the saved check of the promises, seeds 9601, 9602 and 9603, side by side | 8 each | 76 held in each, and none was broken. 188,567 writes were acknowledged in all, and the longest wait was 10.2 s. |
| `storm`, beside those | 8 | No violation, and all was read back. It missed its mark of 8 s, with 10.1. |
| `peak-kill`, full size | all 32 | No violation, nothing unanswered and no healthy takeover. **Two marks were missed:** the longest wait was 5.0 s (3), and the bystanders' p99 345 ms (280). |
| `peak-kill` of `b536d18`, on the same machine two hours before | all 32 | **Failed,** with 16,652 violations, all P5's lateness, and 1,928,700 unanswered. It collapsed before the kill. Other load came by mistake, but only after that. |
| `restart` of `74c3462`, three times | 32, of another machine | **One failed,** with [3 databases late](bugs/restart_claims_late.md). |

This `peak-kill` never fell behind, so it does not show that the fleet would now [recover](bugs/retry_collapse.md) at that size.

## At `001e154`

Each run had 8 cores of a busy machine, and those marked * shared them with another. None showed a lost write, a wrong answer or the seal of a healthy node.

| run | result |
|---|---|
| the saved check of the promises, seed 9701 | 76 held, and none was broken. 64,842 writes, 20 faults, and a longest wait of 11.0 s. |
| the present one: seeds 1* and 9703*, 9702 with `--sieges`, and 9704* with `--more-faults` | 78 held in each, and none was broken. The longest waits were 9.0, 10.1, 16.9 and 10.4 s. On 9702, `--self-test` caught every lie. |
| the full audit*, seed 9711, and `hostile.py --long`*, seed 9712 | Both passed. The longest failover took 9.0 s, and a bystander of the hostile tenant waited 1.2 s at most. |
| `neighbours` | Passed, with every mark. The largest node held 2,312 MiB of its 3,072. |
| `too-many` | Passed, with every mark. The longest wait was 1.2 s, and the largest node held 1,949 MiB. |
| `overload-one`, `--capacity 354`, not measured again | No violation. Goodput was 1.04 of capacity, and the others' p99 went from 171 to 175 ms. It recovered in 78 s, and so **missed its mark** of 55. |
| the slow scripts* | All held: commit_repeated_late, damaged_cannot_be_deleted, frozen_repeat, frozen_socket, given_up_database, late_layer, replies_escape_quota, slow_import_repeat and young_transaction_expires. |
| `shares.py`, seed 9714, on crowded cores | `mixed-kills`, `runaways-kills` and `crowd-cuts` passed. |
| 117 of the 215 gray scenes*, seed 9713; four scenes of `greed.py`* | All passed. |
| `grey`* and `random.toml`* with 100 faults (seed 9715), together on 6 cores and beside four gray scenes | **Both failed,** with 3,036 and 5,069 violations, all P5's lateness, and 58,862 and 166,757 requests unanswered. They were starved: the generators ran 1.5 and 3.9 s late, and `grey` was behind before its first fault. |
| the simulator, seeds from 9,700,000 | 100 plain, 100 with `--lasting` and 100 with `--sql`. None failed. |

**`overload-one`** committed at its capacity until its backlog was gone. Clients try the spike's excess for 60 s after it ends. Requests that come meanwhile queue among those tries, and took 18 s more to drain, which the mark does not allow for.

**The check of the promises has grown again,** by the bugs that were found after `19f6f64`. Each new part was run on that commit (seed 9751, 76 s, with `--sieges`, on crowded cores).

| new | on `19f6f64` |
|---|---|
| a table, a column and a search index after a failed `ALTER TABLE` | A `DELETE` emptied another table, an `UPDATE` overwrote another column, and the index was corrupt. |
| search tables beside their inner tables' namesakes, merged or renamed in a transaction | A client's table was dropped, and a `COMMIT` failed. |
| exports of objects that `ALTER TABLE` has made long, and files with forged `sqlite_` tables | The first were refused, and the second imported. |
| a revocation beside 64 changes of the rules by its token | It ended in 504, twice, and took 52 s. |
| a siege by 8,000 strangers | 57 of the calm tenant's requests were cut. |
| by 6,000 idle sockets | Their tenant got 1 answer, where 20 are due. `001e154` gave 36 on such cores, and 89 on its own. |
| by 2,000 clients with large, slow bodies | They got 970 answers, where 1,500 are due. `001e154` gave 2,033 and 14,320. |
| by a crowd of 100 small tenants | **Nothing.** It is too small for [the collapse](bugs/retry_collapse.md). |

The sieges judge by speed, so they are not in CI. A fork that [outlasts another copy's refusal](bugs/slow_copy_outlasts_refusal.md) takes over ten minutes, and so has only its test in the simulator.

## At `2dc68cad`

Each was run once, two at a time, with 11 cores each of a machine whose other cores were building and testing. The lab's workloads are unchanged, and its load was on time (a lag of 2.1 ms at most).
No run of the lab had a violation, an unanswered request or a healthy takeover, and all was read back. **Three missed a mark,** the same three as on `6eb8f3a`.

| run | longest wait | commit p99 | result |
|---|---|---|---|
| `grey` | 7.5 s | 303 ms | passed |
| `random.toml`, 100 faults, seed 9801 | 15.2 s | 7.8 s | passed |
| `partitions` | 11.2 s | 3.3 s | passed |
| `deploy` | 1.8 s | 194 ms | passed |
| `freeze` | 4.7 s | 937 ms | **missed its mark** of 4 s |
| `storm` | 9.3 s | 1.8 s | **missed its mark** of 8 s |
| `hot-kill` | 10.1 s | 7.3 s | **missed its mark** of 7 s |
| the full audit, seed 9802 | 10.0 s, of a failover | | passed all 32 checks, with 62,900 writes acknowledged, and caught all 60 doctored records |

`hot-kill` waited 8.8 s on `6eb8f3a`. One run of each cannot tell whether it has become slower.

Not run on this commit: `spike`, `restart`, `brownout`, the overloads, the gray scenes, `shares.py`, `hostile.py --long` and `greed.py`.

## At `b4674ab3`

Each was run once. None showed a lost write or a wrong answer. The four checks ran side by side, with 8 cores each, and the lab then had all 32 cores of a machine that was all but idle.

| run | result |
|---|---|
| the saved check of the promises, seeds 9811, 9812 and 9813 | 76 held in each, and none was called broken. 182,605 writes were acknowledged in all. The longest waits were 12.6, 14.2 and 19.0 s, but **the last was really 23 s:** see below. |
| the present one, seed 9814 | 78 held, and none was broken. 56,437 writes, 24 faults, and a longest wait of 9.9 s. |
| `peak-kill`, full size | No violation, nothing unanswered and no healthy takeover, at 40,344 commits a second. **Two marks were missed:** the longest wait was 3.8 s (3), and the bystanders' p99 331 ms (280). |
| `zone`, full size | No violation, nothing unanswered and no healthy takeover. 19,627 databases moved. It **missed its mark** of 5 s, with 6.6. |

**Seed 9813 broke P5, and the check let it pass.** A node was cut off from the bucket from second 35.0 to 57.3. From 39.0 to 51.6 the whole bucket lost three replies in ten, and at 54.8 another node was killed.
The first node was not sealed, and did not hand over. Six of its databases took no write for 23 s, until the cut had healed, while the rest of the fleet went on committing.
The check counted 19.0 s, since it starts P5's clock again at any fault of the whole bucket. The promise gives no such time.
The likely cause is that lost replies fail the peers' [trials](../docs/internals/design.md#gray-failures) too, which excuses the node that is cut off. That has not been confirmed, and it is not fixed.

It can be repeated. These runs had the same load (seed 9815, 80 s) and one node cut off from the bucket for 40 s. A first start of them was stopped within seconds, since its faults were mistimed.

| commit | the bucket loses three replies in ten | that node's databases took writes again after |
|---|---|---|
| `b4674ab3` | never | 6.3 to 7.1 s |
| `b4674ab3` | from 4 s into the cut until its end | **40.8 to 42.4 s** |
| `b4674ab3` | from 0.5 s | **40.5 to 42.4 s** |
| `001e154` | from 0.5 s | **40.5 to 40.7 s** |

So there is no failover while both faults last, and that is not new. Nothing was lost. `back_within_20_s` held in all four, since it takes no node for sound while the whole bucket has a fault.

Not run on this commit: the audits, and the lab's other workloads.
