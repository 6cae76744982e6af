# A node's cores

## The problem

At `d96828e8` a node stopped near 10,000 commits a second however many cores it had, and one with many threads and little to do paid the most for a request.
[Three earlier rounds](cpu-per-request.md) had found no hot spot, and there still is none. In `steady` no function of ours takes over 1.1% by itself.
One that only reads a field of a database takes 0.16%, which is about 1 µs: what costs is the first touch of code and data that have left the processor's caches.

| % of the nodes' CPU in `steady`, with callees, by `perf` | |
|---|---|
| SQL and its reply; of that, reading pages; unpacking them; compiling | 26; 8; 4; 2 |
| the rest of a call at the owner; of that, parsing; publishing the commit | 15; 3; 3 |
| HTTP/2: connections; a request up to the router | 8; 6 |
| peer connections, nearly all of it in TCP and TLS | 10 |
| going to sleep and waking | 7 |
| the log's thread; the background; the disk's threads | 5; 5; 2 |

One node with 10,000 commits a second on six cores (`tests/ceilings/real-sizes.toml`) looks much the same: SQL and its reply 40%, of which reading pages 16; the rest of the call 22;
HTTP/2's connections 8; the background 7; the log 4. Waiting for our locks is 1.5%. zstd and LZ4, the only plain computing, are about a tenth.

## The changes

| | where |
|---|---|
| A commit changes a page where it lies and keeps an undo, so only a read that passes it pays for the version before. | `engine/src/pages/undo.rs` |
| A timer that is far off, and the wait for a term's end, join a list of their thread's own. | `node/src/runtime/waiters.rs` |
| A busy node's heap is gathered into huge pages in the background. | `host/src/huge_pages.rs` |
| A busy database's writers run back to back on one thread. | `node/src/database/line.rs` |
| A light load is left to one request thread. | `host/src/solo.rs` |

## What each gains under a light load

Half of `steady`: two nodes of four threads, each with its usual load, on databases of 1 to 4 MB, for 65 + 30 s. Five or six such fleets ran side by side on eight cores of an
AMD EPYC (family 26) whose other cores were compiling. One `quick` build had a switch for each change. Each figure is one run, and 3% is noise. Compare only within a column.

| µs a request | first | second |
|---|---|---|
| the first five changes | 582 | 631, but see below |
| without changing pages in place | 599 | |
| without huge pages | 597 | |
| without leaving the load to one thread | 620 | |
| with the program's text copied to huge pages | 662, but see below | |
| with none of them (`c3d2a604`) | 736, but see below | |
| and with three small things | | 584 |
| the same, with ordinary timers | | 576 |
| the same, with routed clients | | 566 |
| the same, with writes put off until just before their segment | | 571 |

**A flaw in the method.** Fleets that ran the same file shared its text in the processor's caches. The three figures that are marked are of fleets that had theirs alone, and the copy shows that
this can cost 14%. So these runs say nothing about text on huge pages or about the small things, and overstate the gain of the whole.

- **The small things.** Only one of the threads that stand by wakes to keep watch, and a segment that lands ends a rest. An unused connection is kept for 60 s and not 30.
  `Roost-Txid` stays out of HTTP/2's table of headers. By the profile each is worth about 1%.
- **Huge pages** took 2 to 5% of a lightly loaded node's CPU while its heap grew, which is about what they saved. So they are now gathered only on a node that uses a whole core.
- **Putting writes off: a wrong guess.** A commit waits up to 47 ms for its segment anyway, so quick writes could run together just before that, on warm code. I expected 10% and got 2%.
  It would also have changed the order of writes that are sent a few milliseconds apart. The code is in the commit "Try running writes together, just before their segment leaves".

## What each gains on one database

`tests/ceilings/database.toml`, offered 12,000 commits a second for 3 + 7 s, on three cores of the same machine. One run each, one after the other.

| | commits a second | p99, ms | µs a request |
|---|---|---|---|
| all the changes | 12,029 | 333 | 166 |
| without changing pages in place | 11,118 | 716 | 189 |
| without writers back to back | 7,502, with 67,263 failed attempts | 9,545 | 243 |

## Prefetching: not kept

A request asked the processor at once for its database's structs, for the first blocks of its connection and for those of each statement. I expected 8%.
To get round the machine's noise, one node did so for half of its requests, by a bit of the body's hash, and timed each write from its database to its commit.
In six stretches of 20,000 writes those took 3.6 to 5.8 µs less, of 121 to 151. That is 1.5% of a whole request, for a hundred lines that walked SQLite's memory in unsafe code.
The code is in the commit "Ask the processor for a database's memory all at once". The method is worth keeping: it resolves 1 µs where whole runs differ by 20.

## Against `d96828e8`

On the same machine, by `tests/ceilings/find.py --once`. The new build is `6c0cd965` with the three small things, so it also has all other work since `d96828e8`, some of which costs CPU.
The pairs on three cores ran side by side, and changed places. Those on five ran one after the other, and the generator's CPU says that the machine was 17% slower for the new build's `real-sizes`.

| workload, cores, commits offered a second, seconds | `d96828e8`: p99, ms; µs a request | new |
|---|---|---|
| `real-sizes`, 3, 4,500, 30 + 14 | 270; 327 | 194; 294 |
| the same, and the new build without huge pages | 268; 320 | 178; 301 |
| `real-sizes`, 5, 8,000, 35 + 12 | 305; 289 | 176; 327 |
| `real-sizes`, 6, 10,000, 40 + 16 | not run | 190; 321 |
| `database`, 5, too many, 3 + 7 | 6,490 a second of 8,000 | 11,580 of 16,000 |

So a busy node's request costs 0.90 of what it did, and 0.94 without huge pages, whose gathering still took 4% in so short a run.
An earlier build was offered a rate that rose to 20,000 on five cores. It fell behind at 9,300, with its cores full and its databases still waking.

Three fleets of the half `steady` also ran side by side on four cores, once, each from a file of its own. The goals were 0.6 of `d96828e8`'s CPU, and 0.45 with routed clients.
Two nodes forward only half of their requests, so routing saves less here than in a real fleet.

| | µs a request | commit p50; p99, ms | read p50; p99, ms |
|---|---|---|---|
| `d96828e8` | 702 | 144; 336 | 6.4; 259 |
| `d5c6f027` | 688, or **0.98** | 140; 258 | 7.6; 34 |
| the same, with routed clients | 642, or **0.91** | 139; 257 | 8.3; 35 |

## What stops it

The goal was three times the commits on five cores, which needs about 125 µs a request. SQL and its reply alone take about 130 on this machine, of which 50 fetch pages, and no other part is over a tenth.
The ceiling is the cores and not a lock. On one database, the one thread spends 60% on SQL, 20% on compressing commits and their replies, and 10% on finding what changed.
Compressing could move to other threads, if the log took a commit's bytes later than its place.

Twelve cores had [one rising load](main-job-measured.md#ceilings-on-the-same-machine). It does not show whether the timers' and the term's own lists gain anything. Under a light load they do not.
