# Guiding the node's own crates again

**Status:** a release build takes 5 to 7% less CPU for a request on nodes that forward, and 3 to 5% less on one node. That is still 6 to 9% and 2 to 5% more than `aa27ec44`, so **the mark of 150 µs is missed.**

## The problem

A request cost about a tenth more than at `aa27ec44`. `roost-node` and `roost` were compiled with no profile, because [LLVM crashed](guided-builds.md#a-crash-of-the-compiler) on them.
SQLite's profile was that of `f6cdc3c8`, and GCC ignores it for every function that a patch has changed since.

We first looked for work to remove. These are shares of two nodes' samples, with callees, in a `quick` build of `21bbe988`, at 3,600 commits and 1,200 reads a second on 700 databases of `real-sizes`.

| | % |
|---|---|
| SQL and its reply; of that, reading pages; unpacking them, mostly for scans | 33; 13; 6 |
| system calls; of that, sending | 14; 5 |
| HTTP/2's connections, with their writes | 12 |
| the log's thread; of that, preparing peeks | 9.5; 2.4 |
| publishing a commit; of that, LZ4; zstd for kept replies | 8.4; 3.1; 0.9 |
| parsing JSON | 3.8 |
| *across all of these:* copies; the allocator; clearing memory; clocks | 8.7; 2.2; 1.7; 0.9 |

The largest copy, 2.4%, is of cold pages into SQLite, and [much of that is a miss that would stay](cold-data.md). No other copy has over 0.6%. So the compiler was the one lever above 2%.

## The crash

`-Cllvm-args=-opt-bisect-limit=-1` prints each pass with its function. The last was `simplifycfg` on `cluster::indexing::keep_writing`, straight after `simple-loop-unswitch`.
It is probably llvm-project's issue 190901, in which a switch that loses all of its cases keeps their weights. We did not reduce it.

| option | |
|---|---|
| rewrite that function | Not tried. The next async loop could bring it back. |
| `-opt-disable=simple-loop-unswitch` | Compiles, but also stops the hoisting of conditions that needs no copy. |
| **`-unswitch-threshold=0`** | Compiles, and only stops the copying of loops, as `-O2` does. Chosen, for every crate. |

The wrapper still compiles a crate without the profile if rustc dies on it. A crash in the last step, over the whole program, would still fail the build.

## The result

`--release` builds, three fleets side by side on seven cores of a busy Xeon VM, each from a file of its own, for 25 + 25 s on 400 databases of `real-sizes`.
Three links of one object file cost 296, 295 and 294 µs in such a round, so 1% is noise. Compare only the same place in each cell. No run had a violation or an unanswered request.

| | `aa27ec44` | `21bbe988` | guided again |
|---|---|---|---|
| **three nodes of one thread,** 2,100 commits and 700 reads a second; seeds 511 to 514 | | | |
| µs a request | 283; none; 280; 301 | 321; 335; 320; 342 | 301; 318; 304; 318 |
| commit p99, ms | 180; none; 174; 180 | 185; 183; 177; 176 | 178; 179; 181; 179 |
| **one node of two threads,** 3,000 and 1,000; seeds 511 to 515 | | | |
| µs a request | 199; 233; 208; 197; 222 | 215; 251; 221; 210; 238 | 205; 244; 212; 203; 229 |
| commit p99, ms | 189; 183; 181; 187; 199 | 186; 184; 183; 183; 193 | 192; 194; 189; 192; 193 |

In the missing run the test bucket refused the lab's connection. The flag and the two fresh profiles were not timed apart, since each release build took 17 minutes. A `quick` build gets only SQLite's.

**One node's p99 looked 5 ms worse,** so three more rounds had two fleets of each build. In the first it was 203 and 201 ms before, and 202 and 204 after.
In the others the four fleets were probably short of cores: 207 and 254 against 723 and 259, and then 1,036 and 1,053 against 325 and 338. So we saw no effect. The CPU was 2 to 7% less.

## The other interfaces

`tests/ceilings/interfaces.py`, with the same three builds side by side. Each cell has the median of three runs of 4 s, and the worst. The Python and TypeScript clients were not timed.

| µs a request | | `aa27ec44` | `21bbe988` | guided again |
|---|---|---|---|---|
| 500 bytes, 500 a second | HTTP/1.1 | 250; 257 | 316; 316 | 302; 304 |
| | HTTP/2 | 239; 248 | 299; 312 | 294; 297 |
| | WebSocket | 272; 277 | 315; 331 | 310; 319 |
| with TLS and a token | HTTP/1.1 | 299; 367 | 341; 521 | 331; 379 |
| | HTTP/2 | 239; 248 | 298; 303 | 295; 297 |
| | WebSocket | 365; 374 | 405; 440 | 408; 439 |
| 100 KB, 100 a second | HTTP/1.1 | 916; 933 | 1,080; 1,171 | 1,031; 1,109 |
| | HTTP/2 | 972; 975 | 979; 1,092 | 1,012; 1,042 |
| | WebSocket | 1,155; 1,207 | 1,188; 1,198 | 1,155; 1,238 |
| with TLS and a token | HTTP/1.1 | 1,007; 1,008 | 1,196; 1,295 | 1,149; 1,184 |
| | HTTP/2 | 960; 968 | 1,044; 1,082 | 1,034; 1,108 |
| | WebSocket | 1,574; 1,625 | 1,622; 1,812 | 1,640; 1,711 |

No interface lost more than its runs differ. **At this light load they cost up to 23% more than at `aa27ec44`.** A socket's figures include its opening, 300 times in each run.

## What stands in the way

- **The log's thread is the whole gap to `aa27ec44` under a light load.** In 8 s of the second row, the request threads had 4,808 samples then and 4,532 now, and the log's thread 841 and 2,234.
  That thread now sends [peeks](peeks.md), which we take for the cause. Each goes through all of `object_store` and is signed twice, since it gets a URL of its own. A request built once, outside that library, was not tried.
- **The rest is flat.** In the guided build, copies have 8.6% of the samples, the kernel's switches and wake-ups about as much, LZ4 3.2%, and no other function over 2%.
- **A profile ages with each edit.** These were made from `21bbe988`, and a function that has changed since is compiled without them until `scripts/train` runs again.

## Not kept

- **Grouping hot code at the link,** by `-z keep-text-section-prefix`, with and without the linker's own ordering. Those are the three links above. Samples fell on about 530 pages in each.
- **A cheaper TLS handshake.** rustls prefers P-384 to X25519 for a client that offers no post-quantum group. A connection from Python cost the node 630, 643 and 686 µs, and 287, 337 and 298 when it offered only X25519.
  The library ranks them so on purpose, and we did not trade a key's strength for CPU.
