# Guided builds, and the way to the owner

## The problem

A request to a small database had come to cost 8 to 13% more than at `d96828e8`, and whole `peak` [no longer fitted 32 cores](main-job-measured.md#a-second-try).
[Four rounds](cores.md) had found no hot spot. The plan was to count what one forwarded commit does, and to remove whole stages.

## What one forwarded commit does

At `74782726`. The sizes were read in a debugger, and the counts from the code.

| | at the door | at the owner |
|---|---|---|
| tasks; timers | 1; 2 | 1; 1 |
| bytes of the futures that last until the reply | 1,272 + 3,240 | 4,992 |
| authorizations | 3 | 3 |
| system calls, if it shares none | 4 | 2 |

In a profile of `steady`'s requests on small databases, all clock reads took 0.9%, and no authorization, charge or timer took over 0.4%. Each authorization follows a wait in which a token can be revoked, so they stayed.
The allocator took 5.4% and copies 8.3%, most of both for pages and the log. Parsing JSON took 3%, HTTP/2's connections 12%, peers' connections 8% and the log's thread 10%.
**So there was no stage whose removal would have paid.**

## Method

Slices of `peak` (`--scale 0.025` or `0.0375`, so two or three nodes of one thread, for 40 to 60 s) ran side by side, each from a file of its own.
The machine was an AMD EPYC (family 26) whose other cores were compiling, which makes every figure high. Each is one run. Compare only within a column. Builds are `quick` unless said otherwise.

| µs a request | A | B | C | D |
|---|---|---|---|---|
| `d96828e8` | | | | 534 |
| before: `74782726`, or in D `6b23fa79` | 603 | | | 602 |
| **1. the work by hand** | 590 | 592 | 662 | |
| 1, and hot functions linked together by a list of names | 575 | 574 | 647 | |
| the same, and rounds of 4 ms in place of 2 | 558 | | | |
| the same, but **2. rounds that grow when cores are short** | 550 | | | |
| 1, and BOLT orders the functions | | | 606 | |
| the same, and their blocks | | | 539 | |
| the same, and moves cold blocks away | | 471 | 521 | 456, in format 3 |
| **1, 2 and a guided `release` build** | | | | **420** |

## The work by hand: 2%

A reply is copied three times less between owner and door. The task that answers a call no longer holds its future twice. A distant time limit allocates nothing. A name of up to 23 bytes lies in place.
Plain arguments are read once, and a small body's brackets are counted without finding its strings. `Date` stays out of HTTP/2's table of headers, where each reply had searched some fifty old ones (0.5%).
I expected 6 to 8%. These were not timed one by one.

## Rounds that grow: 4%

A thread that has to wait for a core after its rests now rests for longer. In column A that added 2 ms to a commit and 4 to a read. A machine with cores to spare keeps its rounds,
because `steady`'s median has no milliseconds to give. The measured version also counted the 125 µs by which any timer is late, and so gained a little more than the one that was kept.

## The layout of the code: a fifth

BOLT was meant only to show the most that ordering could gain. It changes no algorithm, and took off 21%. More than half of that is the order of blocks *within* functions.
So we had been wrong to blame cold data above all. Our reading is that a thread wakes to cold branch predictors, which expect every branch to fall through. This machine has no counters to confirm that.
Samples fell on 15,000 lines of code, in 3,000 functions and on 1,965 pages.

| option | |
|---|---|
| A linker script with a list of names | 2.5%. A name without its hash matches every instance of a generic function, so 4 MB of hot functions became 11. It is in the commit "Link hot functions together, by a list of their names". |
| BOLT in the release script | It rewrites hand-written assembly too, and took our module `warm` for a part of a split function. |
| A script that trains and then builds | We had one, and neither the release nor the image used it. |
| **Profiles in the repository** | Chosen. Every `cargo build --release` gains, for 4 MB of generated files that pack to about one. |

Three things stood in its way.

- **The flag needs an absolute path,** because Cargo compiles a dependency in that one's own folder. So `.cargo/guided-rustc` wraps the compiler. Written for `sh`, it broke a test's build: Dash drops variables that have a hyphen in their names.
- **A profile finds a function by its symbol,** whose hash depends on features and on every setting. The wrapper makes it depend on the package's name and version alone.
  Column D's build had other features, another folder and another kind of LTO than its training.
- **A local function's name includes its unit of code generation,** and those are dealt anew at each edit. So only `release`, which has one for each crate, is guided.

SQLite is guided by GCC, in `quick` too, so the tests run that code. zstd, mimalloc and the cryptography are not guided.

### What it was not trained on

Training is `scripts/training.toml`, with a kill and two drains, and then other SQL, exports, HTTP/1.1 and WebSockets. Its sizes, mix and seed are no workload's, but **its statements are the lab's,** which flatters the table above.
On SQL that no training sends, the guided build was neither faster nor slower. These are the node's milliseconds in three runs, side by side on busy cores, on a table of 200,000 rows.

| | `6b23fa79` | guided |
|---|---|---|
| `GROUP BY` with `group_concat`, 8 times | 2,820; 2,850; 2,970 | 2,770; 2,950; 2,860 |
| `EXCEPT`, 4 times | 650; 680; 770 | 660; 950; 740 |
| `GLOB` and arithmetic, 10 times | 360; 360; 360 | 320; 450; 330 |
| filling an R-tree | 390; 390; 340 | 330; 430; 420 |

## Whole `peak`

A guided build of `38b9d327`, whose profiles were by then out of date for the engine and the log, carried it once on 32 cores: about 53,000 answers a second, with the nodes on 20.3 to 21.4 cores.
That run was cut off in its read-back, so it has no percentiles and was not checked.

## `steady`

Half of it, on databases of 0.1 to 1 MB and with a larger share of the bucket, so that it warms up in 35 s. Three fleets of two nodes with four threads ran side by side, once. The goals were 0.6, and 0.45 with routed clients.

| | µs a request | commit p50; p99, ms |
|---|---|---|
| `d96828e8`, `quick` | 686 | 111; 183 |
| column D's guided build | 474, or **0.69** | 113; 190 |
| the same, with routed clients | 442, or **0.65** | 109; 182 |

## WebSockets

`tests/ceilings/interfaces.py`, three runs of 5 s, both builds side by side. A socket was thought to cost half as much again as HTTP/2. At this load it does not. The guided build was trained on these requests, except over HTTP/2.

| µs a request | HTTP/1.1 | HTTP/2 | WebSocket |
|---|---|---|---|
| `6b23fa79` | 263; 248; 231 | 255; 231; 260 | 259; 266; 279 |
| guided | 195; 189; 178 | 185; 169; 184 | 207; 213; 221 |

Writing to sockets took 13%, since each database has its own, and parsing twice 5%. So the answer to an `open_stream` now leaves with that of the statement which came with it. Neither build above has that change.

## Its size

The path, [counted as before](one-way-in.md#the-baseline), went from 16,509 lines to 16,524. It had 13,795 at `d96828e8`.

## A crash of the compiler

With timers, the index and wills in it, `node` and `roost` no longer compiled under the profile of `f6cdc3c8`. LLVM 22.1 stopped in `SwitchInstProfUpdateWrapper::init`, which means that a switch had more or fewer weights than arms.
We did not find the function, and there was no time to train again. Those two crates are now built unguided. Much of `node` has changed since the training, but what this costs was not measured.

We had blamed the profile's age, wrongly: rustc crashed on the same two crates with a profile made from the very same code. So they stay unguided.
Since an edit might bring the crash to another crate, the wrapper now compiles any crate on which rustc dies once more, without the profile. A crash while the whole program is optimized at the link would still fail the build.

The function was [found later](guiding-the-node.md), and both crates are guided again.
