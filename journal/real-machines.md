# Real machines

## The problem

With 80 nodes, the load and the bucket on one machine, `peak-kill` met or missed its marks by how much CPU that machine had left. Loopback also
makes a call nearly free, and resets a dead process's connections at once.

## The lab, taken apart

**The bucket.** `peak` moves 350 MB/s, which is more than one small machine carries. One front with the objects behind it would still carry
it all, so every member is a front, and relays to the object's holder. For the limits we weighed a fixed part for each member, which refuses
too early when requests are uneven, and gossip, which is not exact. Every request asks the first member instead, many to a message. A bare PUT's median
was 106 ms in `peak` and 111 with faults, where the set latency's is 100.
Fifteen machines of two cores took 301 GB, in 38,100 objects, in 128 s.

**Clocks.** A database belongs to one machine of the load, so only the times of faults are compared across machines, with a stated error.

## Conditions

Virtual machines with 4 GiB a core, 1 to 2 ms apart, whose processors differ by up to a factor of two. Their traffic goes through tunnels
in user space, on their own cores, which **took twice the CPU that the node did**. So a message costs more here than on a real network. The bucket's delays and limits are
simulated. 80 nodes had 2 cores each, but 4 for `n0`; the bucket had 12 machines of 2, and the load 13. Commit `3cf3347`, one run each.

## `peak`

Every mark was met, with no violation in 141,600 databases read back.

| | |
|---|---|
| commits | 40,363 a second; p50 139 ms, p99 258, p99.9 457; worst group's p99 316 |
| reads, wakes | p50 3.8 ms, p99 180; p50 385 ms, p99 749 |
| longest wait | 5.3 s: three interactive transactions of one database, not explained. The next was 1.7 s |
| bucket | 2,629 writes a second, none throttled; $0.327 a million commits |
| from outside, over all 106 machines | median CPU 60%, memory 8%. The five busiest, at 86 to 98%, sent the load, whose lag had a p99 of 1.5 ms |
| from inside, a node | median 0.23 cores and 534 MiB; at most 0.47 and 851. That is 361 µs a request |

## Four faults

`tests/faults/machines.toml`. A machine was cut from the network before it lost power, so that it died silently. P1 to P4 held in all 148,633 databases, and
no healthy node lost its term. **The run failed**, with 87 breaches of P5 and 57,533 unanswered requests after the last fault.

| fault | seal begun after | sealed after | longest wait |
|---|---|---|---|
| power cut of the machine with 2,000 full-size databases | 3.6 s | 5.3 s | 8.5 s |
| freeze for 15 s | 3.1 s | 4.3 s | 6.2 s |
| cut from peers and bucket for 20 s | 3.5 s | 4.6 s | 6.3 s |
| power cut of ten | 3.2 to 4.1 s | 5.0 to 11.1 s | never answered |

Figures marked * come from the history of one of the 13 machines of the load, which is all that we kept.

- **A silent death takes over 3 s to notice**, which SIGKILL on loopback hides. With it the first fault would miss `peak-kill`'s 7 s. The other databases' commit p99
  was 345 ms* over the 68 s around it, inside the mark of 500 that one machine sometimes misses.
- **Successors read past the bucket's limit.** For 2 s after the ten, reads of records, packs and terms were refused 4,500 times a second. The logs then ran at about half
  their pace for 10 s. Databases whose successor stayed healthy waited up to 16 s*.
- **One node never recovered.** It owned a database with 800 commits a second, had little CPU to spare, and fell behind in the failover. Over the run clients gave up or were refused
  2.2 million times. Every wait of over 20 s* was for a database at home on that node. It was saturated until the load ended, and ever less of its CPU was the process's: 0.6 cores, then 0.35.
  Two machines also never got their links to the ten back, by no doing of ours, but that came 15 s after the collapse began.

A rehearsal at a tenth of the size, on 8 nodes of one core (`fab51b2`), lost two at once. The rest were saturated, and one request took 20.09 s, which breaks P5.

When all 80 were restarted for the read-back, with no budget but the bucket still limited, seals took up to 27 s, and 323 were begun for 80 terms.

## Retries that keep a node down

We had taken refusals to be cheap ([overload.md](overload.md)). But every retry was forwarded to the owner, and to take a call from the network and refuse it costs a good part
of serving it. Shedding cannot help: it moves whole databases, and a node that inherits the busy one falls in turn.

So the node that took the request refused it (`protocol::restraint`, in `74bfdb1`; [a window](overload.md#waiting-in-place-of-refusing) has since replaced that). The limit is on calls *under way*, so it also holds when the owner
is too far behind to refuse. It is for each *database*, or the busy one's retries would take the places of its neighbours.

`tests/faults/hot-spike.toml` offers one database 4,800 commits a second for 6 s, and otherwise 800. On 8 machines of one core:

| | unanswered | refused | timed out | other databases' commit p99 | longest wait | after the spike |
|---|---|---|---|---|---|---|
| before | 38,626 | 1,521,000 | 309,000 | 4,239 ms | never | never recovered |
| after | 0 | 90,000 | 0 | 227 ms | 8.6 s | recovered in 8 s |
| after, another seed | 0 | 107,000 | 0 | 231 ms | 9.3 s | |

## The second round

The same sizes on other machines, now with TLS between peers. They were slower: a node's process took a median of 0.34 cores, against 0.23, although
on one machine this code costs less than that did. Up to 0.6 of a machine's two cores were stolen. One run each.

**`peak`** (`2909ef5`) had no violation in 141,600 databases and no failed attempt. It **missed one mark**.

| | |
|---|---|
| commits | 40,364 a second; p50 165 ms, p99 310, p99.9 521; worst group's p99 420 |
| reads | **p50 13.9 ms (10)**, p99 212 |
| wakes; longest wait | p50 442 ms, p99 826; 1.3 s |
| bucket | 2,626 writes a second, none throttled; $0.327 a million commits. A bare PUT's median was 115 ms |
| from outside | median CPU 73%, memory 9%, which takes in 19 machines that ran other tests. The five busiest, at 98 to 100%, sent the load, whose lag had a p99 of 10.3 ms |
| from inside, a node | median 0.34 cores and 546 MiB; at most 0.54 and 866 |

The median read had been 3.8 ms. Since then request threads rest for up to 4 ms between rounds, and this time the load's machines were full. We did not separate the two.

**The four faults** (`2909ef5`, with the wider limit on calls of [lab-faults.md](lab-faults.md#a-short-freeze-of-a-busy-databases-owner)). Every request was answered, P1 to P4 held in 148,633 databases, no healthy node lost its term, and none
stayed overloaded long enough to shed. **The run failed all the same**, with 36 breaches of P5 and a longest wait of 35 s (20), after the loss of ten.

| fault | seal begun after | sealed after |
|---|---|---|
| power cut of the machine with 2,000 full-size databases | 3.3 s | 5.5 s |
| freeze for 15 s | 3.2 s | 5.5 s |
| cut from peers and bucket for 20 s | 3.5 s | 5.5 s |
| power cut of ten | 3.1 to 3.8 s | 5.1 to 7.1 s |

- The hot databases' commit p99 was 15.2 s, and the bystanders' over the whole run 917 ms. From outside the median CPU was 78% after the last fault, and the largest node took 1,323 MiB.
- **The load was at least partly to blame.** Twelve of the fifteen databases that the report names are interactive ones whose numbers are equal modulo 13, so one machine of the thirteen sent them all. Their
  timeouts of 3 s fired up to 0.8 s late, and together, and five machines of the load were at 98 to 100%. We cannot show that the fleet alone would have kept P5. The next run needs more cores for the load.

## The third round

The load now had 16 machines of 4 cores, and its lag had a p99 of under 2 ms. The nodes and the bucket were as before. One run each.

**The four faults passed twice**, with no violation in 148,422 databases, no request unanswered and no healthy node taken over. The two runs were on different machines, and **the second's were much faster**.
In the first a node's process took a median of 0.34 cores before any fault, and up to 0.85 of a machine's two were stolen. In the second it was 0.20, and at most 0.05. So the gain between them is not all the code's.

| seal begun after; sealed after; longest wait, s | `be8a0d8`, logging every claim | `1e251f9` |
|---|---|---|
| power cut of the machine with 2,000 full-size databases | 2.7; 4.6; 7.1 | 2.8; 4.4; 5.4 |
| freeze for 15 s | 2.3; 3.1; 6.2 | 2.3; 2.8; 6.8 |
| cut from peers and bucket for 20 s | 2.9; 3.9; 6.2 | 2.9; 3.7; 6.2 |
| power cut of ten | 2.4 to 4.0; 4.5 to 8.1; 16.2, and **50 for a bystander** | 2.6 to 3.0; 3.1 to 3.8; 10.9 |
| commit p99 over the whole run, and the bystanders', ms | 1,319; 937 | 314; 288 |
| bucket requests throttled | 0.8% | 0.07% |
| from outside, in the 30 s after the ten: median CPU; the busiest node's; median memory | 77%; 99%; 11% | 53%; 73%; 11% |
| the largest node, MiB | 1,287 | 1,279 |

- **The bystander** had 800 commits a second, and an owner with no CPU to spare. It had not caught up when the load ended. No promise covers that, but in ten more seconds its requests would have gone unanswered.
  [A window that closes](overload.md#a-window-too-wide-for-a-slow-owner) came of it. No owner was that short in the second run, so that run did not test it.
- In the first run the successors' reads again ran into the bucket's limit, and a seal took up to 5.4 s. [Successors now keep to their share](failover.md) while several terms are sealed.

**`peak`** (`1e251f9`, on the faster machines) met every mark, with no violation in 141,507 databases and no failed attempt.

| | |
|---|---|
| commits | 40,343 a second; p50 140 ms, p99 256, p99.9 398; worst group's p99 320 |
| reads, wakes | p50 4.8 ms, p99 181; p50 386 ms, p99 733 |
| longest wait | 1.7 s |
| bucket | 2,629 writes a second, none throttled; $0.327 a million commits. A bare PUT's median was 106 ms |
| from outside | median CPU 52%, memory 9% |
| from inside, a node | median 0.19 cores and 505 MiB; at most 0.30 and 816. That is 298 µs a request |

On `1e251f9` the medians from outside take in 13 machines that ran other tests, beside the 109 of this one.
