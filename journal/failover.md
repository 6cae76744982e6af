# From the seal to the first reply

Each figure is one run on 32 cores that other work shared; where that mattered it says so.
With `ROOST_LOG=info,roost_node::database::wake=debug` a node logs each claim's steps in milliseconds.

## One node dies

`peak-kill` (`edc5241`) had a longest wait of 8.2 s. The seal took 3.0 s. From the bucket's counts, second by second:

| after the kill | what successors did | everyone's median commit |
|---|---|---|
| 2 to 4 s | 3,500 reads of packs and 3,900 of records, 900 MB | 408 ms, from 155 |
| 4 to 7 s | the last pack, 2,700 swaps, layers' heads, misses, and 1 GB read, prefetch included | 445 ms |

We had suspected 503s and the claims' use of the budget. Nothing was throttled, and the logs' pace fell by a sixth. The machine
went from 25 cores to 30 in those seconds, so we take the cause to be CPU, spent on moving bytes. Four changes:

- **A successor reads its own piece of a pack**, and not the 512 KB blocks around it. The index shows where pieces end
  (`protocol/src/shares.rs`).
- **All is done at *fenced* but the swap**: the last pack, the replay, the layers' heads. After *sealed* there were five round trips
  in a row (the term's record, the last pack's index, its block, the swap, a segment). There are three.
- **Prefetch that can wait does**, until 2 s or more after the last claim of a failover.
- A claim that finds its database's owner unreachable waits a second for the seal to begin, and does not read the record again.

On a fifth of the fleet and of the bucket's limits (16 nodes, 400 large databases on the victim, light other load), side by side:

| | the seal | longest wait | bystanders' p99 | read in the second of the kill, and two later |
|---|---|---|---|---|
| before | 2.4 s | 3.8 s | 263 ms | 58 MB, 103 MB |
| after, with the log's ring as well | 2.2 s | 3.2 s | 220 ms | 42 MB, 41 MB |

There, a claim's steps took (median, longest): the record 101, 426 ms; until *fenced* 445, 813; the last pack 83, 477; the replay 0, 49; **idle
until *sealed* 959, 1,212**; the swap 143, 302. Nearly all claims were made within half a second of the seal. What is left of the longest
wait is the seal, then a miss or two and a segment. The one full `peak-kill` that we ran afterwards collapsed in its warm-up, beside 20 cores of other work.

## A narrow bucket

`storm` shares its bandwidth by request, so what bystanders feel is the number of large requests in flight.

| in flight on a slow bucket: claims and misses, packs | bystanders' p99 | longest wait |
|---|---|---|
| 64, 32, on a machine with a load of 100 | 1,021 ms | 19.4 s before the kill, with the victim short of CPU; 11.8 s after it |
| 64, 32 | 1,291 ms | 12.1 s |
| 44, 8, with a load of 50 | 1,477 ms | 42.6 s before the kill, and 15 unanswered |
| **64, 8**, with a load of 30 to 60 | 1,124 ms | 10.1 s |

The third row repeats a mistake of [carried-log.md](carried-log.md): the victim needs about 64 misses in flight merely to warm up.

## The whole fleet restarts

In `tests/faults/restart.toml` 53,800 databases are asked for within 17 s. A client's attempt lasts 3 s, so P5 needs them
all claimed by 20 s. At 3,400 claims a second, with a second's burst, that takes seals that end by about 4.5 s and no waste at all.

A quarter of it (6 nodes, a quarter of the limits) fits beside other work, so each step was measured there:

| | longest wait | databases that broke P5, of 15,000 |
|---|---|---|
| A refused claim keeps its place; each refusal takes a little off the pace; packs go ahead of the line; few hedges; a slow log | 22.0 s | 944 |
| A wake is given up when its home moves | 22.2 s | 1,111 |
| The pace is drawn back within a second; a node announces itself twice; a process seals its predecessor | 21.2 s | 379 |
| No database moves while the bucket refuses writes | 15.8 s | 459 |
| A longer line aims higher; a process starts at its share; a wake is sent back if its home has just joined; failover reads pause 120 ms at most | 10.5 s | 55 |

- Before, a 503 sent a claim to the back of the line, and cut the pace to three quarters of a share that each 503 shrank.
- We expected the total rate to be the difficulty. It was at the limit from the first row on. The long waits came from **unfairness**: with a slow return to the
  aim, nodes whose first claims were refused ran at a quarter of the others' pace for ten seconds.
- The 21 s waits were databases claimed by a node that was briefly their home. Moving them meant two more turns in lines of 6 s.
- Slowing reads whenever many terms were being sealed did nothing: a node that has just started does not know of the other seals yet.

At full size, just before the last row's last two changes, the longest wait was 18.4 s and 1,844 databases broke P5. The bucket took 3,380 claims a second from
6 s to 21 s. The seals ended between 4 and 6 s. The fleet needs 14 cores meanwhile. Three runs that got far fewer (load 35 to 65; one of the first row, two of the last)
took 52, 25 and 35 s.

The seals were then made shorter ([quick-seals.md](quick-seals.md)), and ended 3.2 to 4.2 s after the kill. At full size, with other work on the machine:

| | longest wait | databases that broke P5 |
|---|---|---|
| shorter seals | 17.3 s | 1 |
| a node joins as soon as it listens; a longer line counts for more, and includes the claims that wait to read; no move beside a long line | **9.7 s** | **0** |

- Three nodes had asked whether they could be reached before their own port was open, which waits for the bucket's probe. They slept for two seconds, and never made that up.
- The 17 s waits were databases that a neighbour claimed meanwhile and then moved.
- **The margin is about half a second.** The last lines emptied 19 to 20 s after the kill, with the bucket at its limit from the fourth second. A quarter and a half of the fleet, on as much of the limits, were done about a second sooner.
- Hurrying a line by its age as well as its length gained nothing (half size, one run each), and was dropped.
- Letting the swap go at *fenced* was not built. With a wait of one second that is now only 0.3 s before *sealed*, and a second successor would have to know to wait too.

## Several nodes die

To repeat the loss of ten of 80 on nine cores, we killed 4 of 24 nodes with 15,000 databases, on a bucket limited to 900 writes and 900 reads a second. One run each:

| | segments a second, from 460: 3, 5, 7 and 11 s after the kill | requests refused | longest wait |
|---|---|---|---|
| before | 108, 141, 250, 396 | 4.5% | 4.3 s |
| after | 130, 280, 396, 441 | 2.8% | 3.3 s |

We had blamed the refused reads for the slow logs. It was the refused *writes*: every successor claimed at three times its share, each 503 shrank the share, and that grew back by a twentieth a second.
Now claims keep to the share while several terms are being sealed, and the share is restored a second after the last refusal.

**Prefetch.** In `peak-kill` at 0.15 (12 nodes), successors read up to 59 MB a second from the sixth second on. Held to 4 MB a second each, it was 47; at 2, which we kept, 32, for longer.
Bystanders' p99 was 178 to 184 ms in all three, so that size cannot show whether it helps at 80 nodes. `storm`'s longest wait was 9.4 s, against 9.1 at 4.

## Eighty nodes restart

With 80 nodes the databases are not the first problem. On real machines the seals after a restart took 12 to 21 s, and 323 sealers worked on 80 terms.
To see why, we restarted 80 nodes with only 2,000 databases, on one machine that other work kept at a load of 60 to 200. Times are therefore poor, and counts are what to read.

| | CPU of the run | sealers, for 160 terms | reads of term records | longest wait |
|---|---|---|---|---|
| a node reads a doubtful term less often when there are many; a throttled rival waits 8 s | 530 s | 559, and only 23 done | | never |
| placement is worked out lazily; at most 128 requests for seals; the lab's bucket has 16 addresses | 100 s | 443 | about 50,000 | 33 s |
| an announcement carries the record; only successors hurry to read a seal's end | | 254 | 12,500 | 16.7 s |

- **Three fifths of the CPU was the kernel looking for a free port.** All nodes dialled one address from one address. That is the lab's doing and no fleet's,
  and it may be behind earlier collapses of 80-node runs that we never explained.
- **Every node read every step of every seal**, which grows with the square of the fleet. That a term is open or being sealed only steers requests, so the announcement is now
  believed. That it is fenced or sealed is still read from the bucket, because claims rest on it, but only by those who have a claim waiting. Believing that too would
  save a failover two round trips, and would be the first time that safety rested on a peer's word.
- A node still reads each member's record when it starts, so 1,000 nodes starting together would need three minutes of the bucket's reads.

## Huge pages

With all of the above, a full `peak-kill` on a quiet machine **collapsed** (`20f1e1e`): from the third second after the kill commits fell to a few thousand a second, the seal took 17 s,
and 735,000 requests were never answered. An earlier run had done the same before its kill, and we had blamed the work beside it.

The nodes used 24 cores and did nothing. In a repeat, 70 to 85% of all CPU was the kernel's, and its largest item by far was zeroing fresh pages. mimalloc asks for huge pages. This virtual machine gives free
memory back to its host, so the first touch of a page costs about 36 µs, and of a huge one 500 times that. Successors need memory all at once; the threads that wait for it let requests queue, and those need more.
Small pages are mostly ones that the guest has just freed. With huge pages off, the same repeat went through its failover, although by mistake a second fleet of 80 was running beside it.

This is probably the "CPU spent on moving bytes" of the first section, and the collapses that [cpu-per-request.md](cpu-per-request.md) left unexplained. We had looked at CPU by process, and not at user against system time.

Two full runs without huge pages had longest waits of 4.2 and 4.4 s, and bystanders' p99 of 507 and 343 ms. In the first, the slow seconds were the 10th to the 17th after the kill,
when successors fetch the rest of their databases and the test bucket took up to 6.7 cores. We have not timed what small pages cost in CPU.

## Runs before successors read ahead

On quiet machines of 32 cores, unless a row says otherwise. [takeover-steps.md](takeover-steps.md) has later ones.

| workload | commit | runs | measured (mark) | |
|---|---|---|---|---|
| `peak-kill` | `120497b` | 1 | commit p50 144 ms, p99 351; bystanders' p99 **345** (280); read p50 8.8; wake p50 390, p99 868; 425 µs a request; $0.33 a million commits; longest wait **5.0 s** (3) | **missed** |
| `peak-kill`, on the same machine | `b536d18`, `79fc3cf` | 1 each | both [collapsed](bugs/retry_collapse.md), with thousands of databases late for P5 | **failed** |
| `peak-kill`, on another | `b536d18` | 1 | commit p50 141 ms, p99 278; wake p99 745; 378 µs a request; longest wait **4.2 s** (3) | **missed** |
| `freeze`, on 8 cores of a busy machine | `6eb8f3a` | 1 | longest wait **4.6 s** (4) | **missed** |
| `hot-kill`, likewise | `6eb8f3a` | 1 | longest wait **8.8 s** (7) | **missed** |
| `zone` and `brownout`, on 8 cores, which are too few | `19f6f64` | 1 each | both [collapsed](fault-tests-after-the-fixes.md#at-19f6f64) before any fault | **failed** |
| `storm`, on 8 cores | `120497b` | 1 | longest wait **10.1 s** (8) | **missed** |
| `restart` | `74c3462` | 3 | 0, 0 and **3** of 60,000 databases late for P5; longest wait 9.6 to 10.5 s | **failed once** |

**`restart`.** At `088e629`, in three runs on 32 cores, the longest waits were **9.8, 11.5 and 10.0 s**, and every database was back within P5's 20 s.
In turns with those, `b536d18` had [42, 0 and 2 that were late](bugs/restart_claims_late.md), the first on a busy host. Three later runs of `74c3462` had 0, 0 and 3.
Since `54a52c9a` the longest queues of claims get more of the bucket's writes, which gains about 0.3 s. In six runs with that (three of it, and three of `c121529a`) none was late, and the longest waits were **9.2 to 11.7 s**.
In six without it, in turns with those, one had 23 that were late and one had 1, and the longest waits were 10.6 to 15.9 s. **There is still almost no margin.** Each database needs a claim, and those
of the databases that are asked for meanwhile take the bucket's whole limit from the fourth second to the nineteenth.
