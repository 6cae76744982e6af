# A straight path, and what a request still costs

**Status:** `serve` is written in steps, and a body is classified once. That and three small things gained about 4%. **The marks on CPU and on the path's length are missed by far.** The stored format did not change.

## The problem

A request of `real-sizes` cost 240 µs in `aa27ec44`, beside a roofline of 120. The marks were 0.6 of that on one node, 0.5 on four, and a commit alone under PostgreSQL's 143 µs.
A throwaway patch had gained 34 µs by skipping the door, the router, both queues for the CPU, the timers and the metrics, and 19 by LZ4 for stored pages.

## The result

`quick` builds, which no profile guides, on a 32-core AMD EPYC VM that ran nothing else. The load is `tests/ceilings/real-sizes.toml` for 25 + 25 s. Each round ran four fleets side by side, and the rounds of `aa27ec44` and of the others alternated, on three new seeds. No run had a violation.

| µs a request | `aa27ec44` | `d0408e59`, before | `4af47b70`, after | of `aa27ec44`, worst with worst | mark |
|---|---|---|---|---|---|
| one node on five cores, 9,000 commits and 3,000 reads a second | 315; 300; 322 | 310; 321; 303 | 298; 294; 299 | **0.93** | 0.6 |
| the same with 12,000 commits and no reads | 285; 261; 271 | | 258; 249; 249 | **0.91** | 143 µs |
| four nodes on six cores, 7,500 and 2,500; forwarded then, direct now | 332; 325; 331 | | 316; 298; 292 | **0.95** | 0.5 |

Two fleets of one binary differed by up to 3% in a round. PostgreSQL was not run on this machine, and the 240 and 143 µs are from another.

## What stops the marks

There is no hot spot, and the path is not most of the cost. These are shares of one node's samples, by the function in which each fell, at 4,000 commits a second on 1,800 databases and three threads of a busy machine.

| | % |
|---|---|
| zstd and LZ4, for pages, kept replies and commits | 13 |
| SQLite; the engine around it | 9; 9 |
| copying and clearing memory, about half of it pages into SQLite | 9 |
| JSON; HTTP/2 | 5; 4 |
| the allocator, `bytes` and the standard library | 11 |
| **the path:** `api`, router, `serve`, queues, ledger, tasks, timers and clocks | **19** |
| encryption, hashes, finding pages | 4 |
| the kernel, with huge pages; the bucket's client | 16; 1 |

So a path that cost nothing, with LZ4 for every page, would still cost about three quarters of what a request does now. A slice of `target` on two nodes, with wakes and forwarding, was as flat: no part of ours that could go had over 3%.

## Each change by itself

Fleets side by side differ by more than any of these gains. So one node switched each change on or off at random, every 100 ms, and its request threads' time was regressed on the switches.
That was four nodes as in the first row, on smaller databases with no scans, for three rounds on the quiet machine. The error is ±0.7 µs, and a switch that did nothing read 0.4.

| | gain, µs | |
|---|---|---|
| prefetch a request's futures when it wakes | 1.8 | kept |
| prefetch the blocks of a cached statement | 2.2 | kept |
| prefetch a database's own structs and its connection | 0.2 | deleted; it is in `b2b6ba40` |
| look up and prefetch the pages that the last request read | 0.8, and 2.0 without fetching their bytes | deleted likewise; five runs on the busy machine found nothing in it |
| SQL need not queue until four budgets are spent, while nothing waits | 2.4, but -4.5 in one round | not kept: every other tenant's step could wait 6 ms more |

Not measured alone: the box that ends before the gate, so that the next call gets its memory warm; reading an argument's escapes in one pass; and unmasking a socket's frames by words.

**A wrong guess.** The first such run gave the prefetches 5% in all, ±1.4, and they were landed on that. Four more runs on the busy machine gave nothing. [An earlier round](cold-data.md) had found the same, and should have been read first.

## The path

On a calm node a local call already ran to the gate in its client's task, in one poll, so there were no hops to remove. What the throwaway patch skipped is what keeps tenants apart, and it is spread over some forty small steps.
`serve::run` had 137 lines. It is now `admit.rs`, `serve.rs` and `gate.rs`, and all that a call keeps at the gate is one struct.

Two searches for a baton, with two parsers, are now one `Course`, which travels with the call. The reader of a body and, in an overload, the door still look for themselves, since they come before the call.

- **Options are still spliced into the JSON.** An owner of `aa27ec44` reads them only there, and a request's hash covers them, so a repeat must find them there in every release.
- **Authorization is still checked six times.** Each follows a wait in which a token may have been revoked. Together they take 0.4%.
- **The path has not become shorter.** By [this count](one-way-in.md#the-baseline), with the two new files, these changes added about 150 lines. Two fifths of it are `api`, with its tokens, sockets and operators' routes. We found nothing large that no test needs.

## Packing pages

A loop over 4 KiB pages of four SQLite files, on the busy machine. The dictionary has only entropy tables, from prose, code, JSON and short rows, so that no page builds its own.

| | the lab's text | prose | JSON | short rows | µs to pack; unpack |
|---|---|---|---|---|---|
| **zstd 1**, bytes | 1,517 | 1,784 | 1,753 | 2,616 | 26; 11 |
| with the dictionary | 1,681 | 1,941 | 1,875 | 2,918 | 27; 8 |
| zstd -1 | 1,945 | 2,363 | 2,270 | 2,866 | 18; 6 |
| LZ4 | 2,162 | 2,608 | 2,509 | 3,377 | 10; 2 |

zstd stays. The three uses of LZ4 were weighed by arithmetic on these figures, and none was built.

- *For all layers* it saves about 7% of the CPU, and stores 43% more, which every cold page and failover must read. At the target that is some seven cores, against 60 TB if a sleeper stores 1.5 MB.
- *For young layers* it saves 16 µs on a page that is overwritten before its merge, and costs 12 more on one that is not. Most checkpointed pages hold appended rows, and are not.
- *For the disk's copy* each page would be unpacked and packed again as it is loaded, for 21 µs, and save 9 at each later miss. Most are never missed three times. The copy would also need an index and checksums of its own.

## Bytes

At 6,000 commits a second, a commit wrote 14 KB to the bucket: 8.7 to the log, 2.4 to a pack, and 2.7 to layers and history. So it is about six copies of a record of 2.4 KB, whose row compresses to 0.6.

A model of the lab's writes on stock SQLite shows where the rest comes from. It has no moves of cell pointers, so its first column is a little high.

| bytes of changes after LZ4 | as now | ranges against the base | the same, with the old pages as a dictionary |
|---|---|---|---|
| a checkpoint every 30 commits | 2,731 | 1,655 | 907 |
| every 150 | 1,978 | 1,542 | 811 |

**That is the one large lever that we found:** about half of all bytes to the bucket. But a successor would have to read scattered pages from layers before it could replay a log, and so would history and salvage. [The rule](changed-ranges.md) that a page's first change is logged whole exists to prevent that, so it stays.

## The other interfaces

`tests/ceilings/interfaces.py` on the build before these changes, `quick`, on the busy machine. Two runs each, with Node.js's own clients. At these rates the log and its peeks are much of the cost.

| µs a request | HTTP/1.1 | HTTP/2 | WebSocket |
|---|---|---|---|
| 500 bytes, 500 a second | 356; 324 | 326; 321 | 320; 325 |
| beside that, with TLS and a token | 414; 384 | 342; 324 | 398; 352 |
| 100 KB, 150 a second | 1,142; 880 | 1,050; 906 | 1,163; 1,063 |
| the same with TLS and a token, at another time | 1,562; 1,474 | 1,342; 1,494 | 1,903; 1,803 |

A token alone cost nothing that we could see. No interface is far behind. The worst is a large value on a socket, whose profile had the unmasking of frames and the reading of escapes. Both were mended, and not timed again.
We suspected TLS's reads of 4 KiB, but all receiving was 3%.

A Node.js client with no limit on its connections opened TLS connections faster than it could finish them, until the node ended handshakes that were 5 s old. The script now has a limit.
