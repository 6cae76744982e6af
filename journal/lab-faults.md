# Inflicting faults without root

**Problem.** The lab must cut links, move one process's clock and clean up after itself on any Linux machine, in a
container, with other runs beside it, and with no `unsafe`. These choices were argued, not measured.

**Cuts.** Packet filters and network namespaces are the real thing, but need privileges. So a TCP proxy stands before
each peer port, and a node's own loopback address tells it who is dialling. The proxy could discard bytes or hold them.
Discarding from the middle of a stream that later goes on is something no network does: TCP would resend them. Holding is
what a real cut looks like, and is harsher, since stale messages arrive when it heals. A proxy cannot withhold the
handshake, so a dial into a cut succeeds and then hears nothing. It adds a hop to every forwarded request, so only workloads
that cut peers get one.

**Clocks.** Time namespaces move only the monotonic clocks, the opposite of what is wanted. A flag in the node would test
only the code that remembered to use it. libfaketime is one more thing to install. A preloaded library of some fifty lines
catches every caller, SQLite and request signing included. A static executable would ignore it and pass for the wrong
reason, so the lab looks for the library's mapping in the process before it moves the clock.

**Clearing up.** A signal handler misses SIGKILL. `PR_SET_PDEATHSIG` needs `unsafe` to set in a child, and removes no
data. A garbage collector that is told each pid leaves a gap between the spawn and the telling. So every child is born into one process
group, and a shell that reads a pipe from the lab kills that group and removes the data when the pipe closes.

**Infinite waits in JSON.** `null` compares as 0 in JavaScript and a string as greater or lesser by the reader's whim, so
either could pass a `max`. `1e999` is refused by some parsers. The largest finite number fails every `max` in every reader.

**A full disk.** A small file system needs root or user namespaces. `prlimit` can set a running child's file-size limit to
zero and back. Writes then fail with `EFBIG` and not `ENOSPC`, and raise a signal that a real full disk does not, so nodes are started
with that signal ignored. The limit covers the node's log as well. That loses some evidence, and it found [a crash](bugs.md).

**Random faults.** Independent draws would leave rare kinds out of a run of a hundred, so they are dealt from a deck. One fault
every 2.5 s would keep restarting P5's 20 s on a fleet of five; with twelve, each node is struck about once a minute.
A kill of a frozen node is left out, because the timeline would go on calling its next process frozen.

The first whole run (seed 1, 100 faults, 553,345 requests, on 2.6 cores of a shared machine) broke no promise and took over no healthy
node. Its longest wait was 19.97 s, in a stretch with several kills and a stall of the bucket.

Then five campaigns of 500 faults, with seeds 10 to 13 and 15, each run alone on an 8-core virtual machine. P1 to P4 held in all, and no request went unanswered.

| | P5 violations | healthy takeovers | cause |
|---|---|---|---|
| `3a3b63e` | 2 | 16 | a node whose cut had just healed ([bugs.md](bugs.md)) |
| after that fix | 2 | 0 | a node that restarted while cut off; and an attempt that a stalled bucket made time out, which the check no longer counts |
| `2a6d7c9`, `5ceb3da` and `906037e` | 1 each | 0 | a guess at a node that was cut off ([bugs.md](bugs.md)) |

The last was always the same request, in seed 11: a sleeper's wake, due 19 s after its home was frozen, that took 3.2 s and ended just as a third
node, cut off 0.3 s before it was due, began to be sealed. We guessed that this node was its home, and that the check blamed the wrong fault.
That was wrong. The database's homes rank n7, n8; n7 had been back for 12 s; and the fleet was waiting on n8 for no good reason. The check is unchanged.
It sees this only if the first attempt goes to an unharmed node, which the seed does not fix: in two more runs it went to n8 itself, and was excused.
With the fix it went to n4 and took 1.4 s.

**A starved machine.** That run, and one without the fix beside it, had a load average of 70 to 100 on 32 cores, and the generator itself ran 0.4 s late.
Both collapsed for a time: 254 and 314 P5 violations, and 6 and 10,045 requests unanswered. The one without the fix also had 61 `FencedWrite`s, in eight databases, and
those are the check's mistake. It takes the home for the owner. But n8 had shed a quarter of its databases, seven of these among them; and the eighth kept one epoch, and
kept answering, while its home was dead (we do not know why another node had claimed it). The check now reads from each node how much it sheds, and places databases as the fleet does. That accounts for the seven, and not for the eighth.

## Two rounds of the workloads

Each run had an 8-core virtual machine to itself. Their speeds differ by more than half, and drift. Round 1 was `1c94662` and round 2 `2909ef5`, with each workload on the same machine in both.
No run had a healthy takeover, and the violations in this table are all of P5. Marks are in brackets.

| | round 1 | round 2 | later |
|---|---|---|---|
| `random`, five seeds of 100 faults | no violation | no violation | three seeds on `45ee8db`*: none |
| `storm`, three seeds: bystanders' p99, ms (1,200) | 1,176; **1,335**; 1,032 | 767; 754; 921 | 1,145 on the slowest machine |
| its longest wait, s (14) | 11.4; 13.2; 10.0 | 10.4; 10.7; 11.6 | 11.9 |
| `freeze`: longest wait, s (9); bystanders' p99, ms (500) | 7.5; 295 | 6.9; 229 | 6.7; 198. Then 7.6; 245 |
| `deploy`: longest wait, s (4) | 2.9 | **4.3**, and **4.6** on the slowest machine | 2.9; **4.1** |
| `wake`: p50 (550) and p99 (1,500), ms | 380, 745 | 376, 725 | |
| `partitions`: longest wait, s (30), and violations | **38, 248**; **45, 145**; **36, 255**; 11.7, 0 | **33, 1**; **22, 1**; **21, 1** | below |
| `zone`: longest wait, s (20), and violations | **never, 19,309**; on a faster machine 7.7, 0 | **never, 9,128**; on that machine **54, 3,612** | |
| `spike`: unanswered | **201,444** | **191,020** | see [overload.md](overload.md#holding-refusals-longer) |
| `hot-spike`, `shed` | passed | passed | |
| `soak` | met every mark; largest node 1,140 MB (1,200) | not run | |
| the audit, three seeds | not run | **seed 1 failed** ([bugs.md](bugs.md#a-large-database-could-not-be-checked-within-a-requests-time)) | all passed with the fix, and again on `45ee8db`* |

\* Built before a rebase, and so without `3e26d0f`.

- **`zone` does not fit on these machines.** In round 1 its machine had no idle time 40 s before the kill. Its one pass was where a request cost 254 µs; at 279 and 379 it failed. What it shows is that a fleet with no CPU to spare does not keep P5.
- **`deploy`** missed when the busy database's owner drained. In the run that we read, that node's own seal took 2.0 s, and the seven before it 1.2 to 1.5. The long waits began with the drain, and not with a move. It is not fixed.

### A short freeze of a busy database's owner

The last fault of `partitions` freezes the owner of 800 commits a second for 4 s, on a slow bucket. The seal ends some 7 to 8 s after that began, and the successor, which has one thread, then meets all of the backlog.
We ran that fault alone as well as the whole workload. Runs that broke P5:

| | the fault alone | `partitions` |
|---|---|---|
| `1c94662` | 3 of 3 | 3 of 4, with 145 to 255 violations |
| successors finish their claims ([bugs.md](bugs.md)) | 0 of 3 | 2 of 5, with one violation, as from here on |
| databases move to a new home at 35 a second on a slow bucket | 3 of 8 | 3 of 3 |
| the same with three times the calls allowed to an owner that has refused, which we then took out | 7 of 12 | 3 of 5 |
| a call is dropped if its client hangs up during the claim (`45ee8db`*) | 2 of 17 | 3 of 5, at 20.1 to 21.1 s |
| **that, and three times the calls again** | not run | **1 of 8**, at 23.8 s; the others took 13.7 to 18.6 s |

In the long waits, requests time out until about 12 s and are then refused. We first blamed the limit on calls. But each request had also been sent three or four times while it waited, and every copy was run.
The wider limit helped only once those were gone: the same five machines then passed. It is rarer now, and not cured.

## A third round

`1e251f9`, each run alone on an 8-core virtual machine, and not on the machines of the earlier rounds. These are all the runs that were made. None had a violation, an unanswered request or a healthy takeover, or missed a mark.

| | seeds | longest wait, s | |
|---|---|---|---|
| `random`, 100 faults each | 21 to 25 | 20.2, 12.8, 16.6, 18.3, 13.1 | P5's 20 s leave out stalls of the bucket, and begin again with each fault |
| `storm` | 1, 22, 23 | 7.7, 10.4, 8.5 (14) | bystanders' p99 624, 714, 663 ms (1,200) |
| `freeze` | 1, 22 | 4.5, 4.9 (9) | bystanders' p99 176, 178 ms (500) |
| `deploy` | 1, 22, 23 | 1.9, 1.8, 1.9 (4) | |
| `partitions` | 1, 22 to 25 | 12.7, 13.4, 14.3, 15.2, 12.6 (30) | |
| `wake` | 1 | 1.1 | p50 373 ms (550), p99 719 (1,500). Under 2 MB: 371 and 698; over 20 MB: 453 and 887 |
| `smoke` | 1 | 5.1 | |
| `spike` | 1, 22 | 34.2, 32.6 | |
| `hot-spike`, `shed` | 1 | 0.2, 0.2 | these machines are too fast for either to hold a request up |
| `soak`, on `d02777d`* | 1 | 1.8 (7) | commit p99 175 ms (450), wake p99 680 (1,500); largest node 1,046 MB (1,200); 0.82 bytes stored for each live one (1) |

\* With thin link-time optimisation, and without the last commit's limit on checkpoints.
