# CPU per request

There were three rounds. The first gained 3%; [the second](#the-second-round) gained 26%, or 34% with a guided build; [the third](#the-third-round) gained 7 to 10%.

## The problem

`peak` puts 80 nodes, the bucket and the generator on one machine. At 40% of its load a request cost the nodes
450 to 500 µs, and 368 µs on 8 nodes; the generator took another 85 µs and the bucket 0.7 cores. In full that
leaves nothing of 32 cores, and `dense` allows 200 µs.

There is no hot spot. Everything runs on cold caches, several times slower than in a loop: the engine and its
parser take about 30 µs in `commit_cost`, and about 130 µs here.

| share of the request threads, with callees (80 nodes, 40% of `peak`) | |
|---|---|
| system calls, half of it waking threads and going to sleep | 26% |
| running SQL and writing the reply; of that, compiling | 25%; 3% |
| HTTP/2 connections, with their writes | 12% |
| publishing a commit; of that, zstd | 10%; 8% |
| parsing JSON | 4% |
| faults on fresh memory | 4% |

## How it was measured

On a 32-core VM with other work (load 25 to 75), where one binary cost anything from 404 to 516 µs. So variants
ran **side by side**, each as its own fleet, for 20 s of warm-up and 12 s, built with frame pointers. Compare
figures only within a column. Each is one run, and 2% is noise. Runs this short hold many wakes and few checkpoints.

| µs a request, at 40% of a node's load in `peak` (A to C) or `dense` (D) | A | B | C | D |
|---|---|---|---|---|
| nodes × request threads | 10 × 3 | 10 × 1 | 8 × 1 | 3 × 5 |
| before | 516 | | 404 | 235 |
| **1. connections shared by schema** | 509 | 425 | | |
| **2. and the simple scheduler for one thread** | | 407 | 391 | |
| **3. and the small things below** | | | 378 | 210 |
| **1 and 2, with fat LTO and one codegen unit** | | | 364 | |
| before, with jemalloc on huge pages | 521 | | | |
| 1, with LZ4 for log records | 487 | | | |
| 2, and mimalloc never purges | | 415 | | |
| 2, and it neither purges nor gives up full pages | | 399 | | |
| 3, and it never gives up full pages | | | 371 | 222 |

In D all three fleets were short of cores (commit p99 1.1 to 1.5 s), which lowers the cost by batching. One after the
other on 8 nodes at 40% of `dense`, before cost 283 µs, and 3 without its last item cost 271.

With all that was kept, in the runs of the first paragraph (25 + 20 s, one each, no frame pointers), a request cost 387 µs on
80 nodes and 311 µs on 8. That is 14 to 23% less, but the generator, which did not change, was also 8 to 19% cheaper
at that hour, so trust the table more. Neither workload was run in full for this, and 200 µs is not reached.

## Kept

- **Connections shared by schema.** Databases whose header and `sqlite_schema` agree byte for byte use one pool, so
  a request finds a warm connection with its statements compiled. `engine/src/sql/schema.rs` says why that is safe.
  It saves 11 to 14% of a node's memory, but less CPU than I expected (I guessed 10%): the pages are still cold.
  Four of its tests fail if a pooled connection keeps its cached pages. It was not safe, and was [taken out again](connections.md).
- **The simple scheduler** for a runtime of one thread.
- **Small things.** SQLite compiled `LIMIT ?` again at every run (1.3% of the profile), because binding the same
  value counts as a change. A peer message was copied as its buffer grew (1%). A database's first request gives up its
  new connection for a warm one, once the schema is known.
- **Fat LTO with one codegen unit**, the largest single gain. A clean build of the node and the lab took 4 minutes
  against 2, on a busy machine, so it was a profile of its own until the third round.

## Not kept

- **LZ4 for log records:** 4% less in the nodes, but 32% more bytes to and from the bucket, whose own CPU took back
  half the gain. A takeover would have to read those bytes too. (The second round took it after all.)
- **jemalloc.** I blamed mimalloc's cold free lists for its 9%. An allocator that reuses the last block freed cost the same.
- **mimalloc's options:** within the noise, in both directions, for up to 9% more memory.
- **A shared pool of at most 32 connections.** In a backlog they were closed and opened again, and opening and
  compiling rose to 8% of the profile. The bound is now 1,024.
- Tried earlier, with no real gain: pinning to cores, `SCHED_BATCH`, program text on huge pages (which applied only in
  part), and a nap of 1 ms before a thread sleeps. A nap of 3 ms saved 9%, but every hop waits for it.
- One request thread instead of two, with the request's future cut from 11 KB to 2 KB, gave 499 to 477 µs, and stayed.

## Runs that collapsed

Two fleets side by side at a node's full load, three of 32 nodes at 40%, and single runs at 40% of `peak` (twice) and
`dense` (twice) had waits of seconds, at 351 to 52,000 µs a request. In the first two, old and new binaries fell alike; the
other four were all of new binaries. Builds or other runs shared the machine, and a later pair of `dense` runs, old and new, was healthy. I did not
find the cause. This VM hands freed pages back to its host, so memory that grows may stall it.

## What seemed to be left

Nothing over 3% that is ours. A forwarded request wakes a thread four times, and a thread that has slept is cold, so the
cost falls as a node gets busier. A client that sent each request to its owner would save the forwarding, about a fifth
by the profile. Profile-guided optimisation was not tried, and the generator was left as it is.

## On a quiet machine

`07f32eb`, before these changes, and `2a6d7c9`, after them, ran alternately three times each on a quiet 32-core machine: `dense` at 40% of its load
on 8 nodes, for 20 s. A request cost 358 µs (357-360) before and 347 (345-349) after, and the largest node 1,099 MB and 878 MB. So the gain in CPU is
**3%**, and not the 10% or more that runs on the busy machine suggested. The later commit also has a checksum on peer frames and a smaller page cache.

# The second round

## The result

On a quiet 32-core AMD EPYC VM, which `dense` nearly fills. Before is `aed5b9f`; after is that commit with only the changes
below, so without TLS between peers. Three runs each, alternately: the median, and the range. No run had a violation.

| `dense` in full, 35 + 20 s | before | after | after, by `scripts/build-production` |
|---|---|---|---|
| µs a request (mark 200) | 360 (360-363) | 265 (255-272) | 237 (231-243) |
| commit p50, ms (140) | 125 (124-126) | 130 (129-130) | 129 (129-130) |
| commit p99, ms (250) | 227 (225-232) | **248** (247-249) | **247** (246-**254**) |
| read p50, ms | 2.9 (2.6-3.1) | 4.9 (4.8-5.0) | 4.6 (4.5-4.7) |
| largest node, MB (2,500, over 270 s) | 1,555 (1,549-1,583) | 1,494 (1,490-1,504) | 1,477 (1,468-1,483) |
| bucket, MB/s | 428 | 459 | 465 |
| **a fifth of `peak`**, 16 nodes of one thread, side by side, 15 + 15 s | | | |
| µs a request | 393 (387-415) | 299 (291-316) | 276 (268-290) |
| read p50, ms | 2.0 | 5.2 | 4.9 |
| bucket, MB/s | 44 | 55 | 54 |

The mark of 200 µs is still missed. The second half's warm-up was too short for its wakes (commit p99 about 1 s in all three), so
read only its CPU. On a machine that is out of CPU the rests gain less, since work gathers there by itself.

**The commit p99 of `dense` got 20 ms worse.** It came with the first three changes below and not with the rests (243, then 268 ms, side by side).
LZ4's records are a quarter larger, yet the bucket's bytes rose by only 7%, so the log's limit on copies in flight probably lets
fewer segments carry a record. That is an inference: neither a higher limit nor LZ4 alone was run.

## Where it goes

µs a request, by `perf` on the same kind of machine: three fleets of 3 nodes, each node loaded as in `dense`, side by side, one run. "After" is without
the rests and the guided build. Whatever is in the kernel or the allocator counts there, whoever called it.

| | before | after | 16 nodes as in `peak`, before |
|---|---|---|---|
| kernel: sending and receiving on TCP | 46 | 34 | 80 |
| kernel: sleeping, waking, interrupts, faults | 27 | 31 | 57 |
| the allocator | 37 | 23 | 34 |
| compressing commits | 31 | 9 | 31 |
| SQLite (four or five statements a write), with compiling | 34 | 32 | 33 |
| its pages: copying, unpacking, comparing | 26 | 26 | 17 |
| the rest of the engine, and idempotency records | 16 | 16 | 15 |
| JSON, in and out | 22 | 17 | 23 |
| HTTP/2 | 26 | 26 | 41 |
| routing, serving and peer frames | 31 | 28 | 41 |
| the scheduler, timers and cancellation | 16 | 16 | 25 |
| checkpoints, packs and the round | 23 | 24 | 2 |
| the log's runtime and the bucket client | 12 | 12 | 6 |
| all | 346 | 294 | 406 |

SQLite is a tenth, and signing and hashing for the bucket were already next to nothing. Stock SQLite was not timed on these statements.

## Kept

Each step's own figure is from one run, side by side with its neighbour; only the whole was run three times.

- **LZ4 for commits up to 64 KiB**, **peer messages written together**, and **text escaped by blocks**: 346 to 309 µs, of which the profile gives them 22, 11 and 3.
- **Spare blocks for each thread** in front of mimalloc, and **pages that take 4 KiB and not 5**: 309 to 294 µs, and 1,586 to 1,514 MB.
- **Rests** (`host/src/rest.rs`). With one thread, rounds of 1 and 3 ms took 372 µs to 334 and 291, and a read from 2.5 ms to 4.2 and 8.4; 2 ms lies between.
  With four threads, rounds of 1 and 2 ms took 276 µs to 271 and 266, and in the next run 4 ms gave 251. Those rests were fixed. The one that was kept
  is in proportion to the work just done, so that a chain of small steps is not slowed by a round each.
- **A guided build**, with clang, trained on `scripts/training.toml`. That has its own mix but the lab's SQL, so other SQL will gain less.

## Not kept, and wrong guesses

- Long rests for all threads but one (247 µs), or two threads and not four (241), against 251: too little for a lower ceiling or a rule more.
- mimalloc never purging: 298 µs, beside 299 for a slightly older build. jemalloc, and no huge pages, were no better, in runs too disturbed to quote.
- Escaping every byte from a table, without a branch, gained nothing: most text has few quotes.
- A runtime for each core, with connections pinned, was not built. A node with one thread spends as much on routing and scheduling as one with four.
- The generator (70 µs a request in `dense`) and the bucket (20) were left alone.
- Timing on the shared machine, at a load of 60 to 90, told nothing: most fleets collapsed.

**A cause of collapses.** The first run on a fresh VM collapsed, old and new binaries alike, while its CPUs waited 1,286 s for the host's. Later runs
waited 3 to 242 s and were healthy, and so was a first run after 64 GB had been touched once. In collapsed runs on the shared machine up to a third of the
nodes' CPU went into clearing fresh pages. So the first touch of memory that the host has yet to supply is the likely cause.

# The third round

## The result

`dense` in full, 35 + 20 s, by the plain release build, on a fresh 32-core AMD EPYC VM. Three runs each, alternately, all given in order.
The later commit also has other work, which was not aimed at CPU. No run had a violation or an unanswered request.

| | before, `74bfdb1` | after, `be8a0d8` |
|---|---|---|
| µs a request (mark 200) | 396, 355, 366 | 334, 328, 331 |
| commits/s | **34,078**, 40,258, 40,281 | 40,238, 40,396, 40,312 |
| commit p50, ms (140) | **226**, 134, **141** | 135, 132, 132 |
| commit p99, ms (250) | **11,386**, 230, 239 | 233, 225, 228 |
| read p50, ms | 102, 6.9, 10.7 | 7.2, 6.0, 6.2 |
| largest node, MB | 1,811, 1,470, 1,472 | 1,493, 1,500, 1,470 |
| the VM's wait for its host's CPUs, s | 256, 5, 52 | 75, 10, 6 |

The medians differ by 10%, but the first run fell behind on a contended host, and against the best run before the gain is 7%. **The mark is still missed.**
This VM was slower than the one on which an earlier commit cost 288 µs, so the two figures cannot be compared.

## How each step was judged

One node loaded as in `dense`, with four threads, patched to pass three quarters or seven eighths of its requests to itself over several peer connections.
Two or three such fleets ran side by side on eight cores of a busy Xeon VM, where one binary cost from 194 to 233 µs at different times. So each row is
one run of each side, and 2% is noise.

| µs a request | without | with | |
|---|---|---|---|
| fat LTO and one codegen unit | 207 | 194 | kept: it is now `release`, and the tests use `quick` |
| four small things, below; twice | 251, 247 | 247, 241 | kept |
| the same, with one thread and the load of `peak` | 309 | 309 | |
| mimalloc never gives memory back | 233 | 227 | kept as a delay of 5 s, which was not timed alone |
| every request sent to its owner | 276 | 225 | offered to clients, below |
| mimalloc keeps its full pages | 233 | 229 | 5% more memory |
| LTO, with most Rust optimised for size and SQLite at `-O2` | 194 | 205 | |
| a checkpoint leaves its pages unpacked in the cache | 276 | 275 | |
| rounds of 7 ms and not 4 (read p50 3.6 and 4.4 ms) | 202 | 196 | |
| two threads and not four (3.5 and 5.1 ms) | 243 | 212 | |
| the same, with rounds of 2 ms (3.4 and 3.7 ms) | 198 | 184 | |
| a scheduler of our own, below (3.5 and 6.2 ms) | 206 | 180 | |
| the same, quicker to call for help (3.4 and 3.7 ms) | 198 | 184 | |

- **The small things.** HTTP/2 replies that are ready together leave in one write (`api/src/accept/cork.rs`). Spare blocks are kept in an array. Shares are found by hash.
  A thread takes the pooled connection that it used last, and SQLite counts its pages under no lock. The profile promised 8%, and they gave 2%: a wait for
  memory that is taken out of one function mostly turns up in the next that touches the same bytes.
- **`Roost-Route`** tells a client that asks where a database's home is, and the Python client goes there with `direct=True`. The 18% is from the patched node,
  not from that client. The lab's clients go to any node, so it counts for no mark.
- **A scheduler of our own** ran everything on one thread, and woke the others only when tasks had waited. At the same latency it was no better than two threads.
  It left all sockets to one thread, which would lower a node's ceiling, to save CPU only when there is some to spare.
- **Huge pages** gained nothing. On two nodes, one run after the other, a request cost 240 µs with them and 214 and 220 without, and 6% went into clearing them.
- **Cheaper packing of pages**, timed in a loop on text like the lab's and on prose. LZ4 packs in 45% of the time and unpacks in 25%, which would save about 5%,
  but stores 43 to 45% more. zstd at level -1 stores 29 to 33% more for about 3%. Wakes and failovers would read those bytes.

## What is left

By the profile, with callees, so that the shares overlap: SQL and its reply 26% (reading pages 7%), the kernel 15%, the background runtime 15%, zstd 10%,
peer connections 8%, publishing 7%, the allocator 6%, the bucket's client 5%, parsing 4%; spawning, timers, cancellation and the round 1 to 2% each.
A thread that has rested begins cold, which is probably why fewer threads cost less. No step that we know of reaches 200 µs with clients that go to any node.

Our own clients now go to a database's home by default whenever they have several URLs. That was not timed again.
