# What the fixes cost together

Each file in [bugs/](bugs/README.md) says what its own fix cost. This is their sum in the main job: about 7 to 10% of CPU.

`workloads/dense.toml`, shortened to 35 + 25 s, ran on a quiet machine of 32 cores with the `quick` profile. `b536d18` and `4bd1ccc` took turns, three runs each.
No run had a violation or an unanswered request.

| | `b536d18` | `4bd1ccc` |
|---|---|---|
| node CPU a request, µs | 376, 367, 372 | 387, 398, 398 |
| commit p50, ms | 140, 137, 137 | 138, 141, 143 |
| commit p99, ms | 248, 236, 240 | 238, 244, 250 |
| commit p99.9, ms | 376, 365, 364 | 382, 393, 421 |
| longest wait, ms | 1,108, 1,032, 1,082 | 1,135, 1,196, 1,078 |
| largest node, MB | 1,981, 1,933, 1,934 | 1,951, 1,939, 1,962 |
| $ a million commits | 0.331, 0.331, 0.329 | 0.327, 0.329, 0.330 |

CPU and p99.9 are worse in every run. One run of `b536d18` missed the mark of 140 ms for p50. Two of `4bd1ccc` did, and one of those missed that of 250 ms for p99 too.

An earlier comparison, of `32b02b6`, showed no cost in CPU (382, 373 and 387 µs against 379, 379 and 396). So it came later, perhaps with the counting of laps in the B-tree or the turns at reading. We did not trace it.

## With the later fixes

The same comparison at `1b25c8d`, which zeroes SQLite's memory, sheds by request and scrubs the bucket. The host was busier, and kept the first run of `b536d18` and the first two of `1b25c8d` waiting for their cores.
Again no run had a violation or an unanswered request.

| | `b536d18` | `1b25c8d` |
|---|---|---|
| seconds spent waiting for the host's cores | 23, 3, 2 | 11, 14, 2 |
| node CPU a request, µs | 405, 375, 369 | 413, 419, 396 |
| commit p50, ms | 153, 138, 136 | 147, 151, 140 |
| commit p99, ms | 752, 249, 237 | 300, 570, 243 |
| commit p99.9, ms | 2,083, 430, 366 | 503, 1,508, 386 |
| longest wait, ms | 2,806, 1,315, 1,178 | 1,109, 3,331, 1,086 |
| largest node, MB | 1,983, 1,936, 1,933 | 1,971, 1,972, 1,939 |

The medians of CPU differ by 10%, and the two quietest runs by 7%. All three runs of `1b25c8d` missed the mark for p50, the last by 0.1 ms, and two that for p99. One run of `b536d18` missed both.

This workload has no tokens, no failed requests and no faults, and few changes of schema, so it does not show the costs that fall on those.

## At `120497b`

The same again. No run had a violation or an unanswered request.

| | `b536d18` | `120497b` |
|---|---|---|
| seconds spent waiting for the host's cores | 43, 8, 7 | 6, 2, 3 |
| node CPU a request, µs | 371, 365, 368 | 400, 396, 389 |
| commit p50, ms | 144, 137, 137 | 141, 140, 139 |
| commit p99, ms | 263, 239, 236 | 243, 241, 249 |
| commit p99.9, ms | 389, 370, 371 | 390, 388, 611 |
| longest wait, ms | 1,479, 1,058, 1,115 | 1,257, 1,239, 1,046 |
| largest node, MB | 1,950, 1,947, 1,940 | 1,966, 1,948, 1,954 |

The medians of CPU differ by 8%. The first run of each missed the mark for p50, and that of `b536d18` the mark for p99 too.

## At `c8b21b35`

The same again. No run had a violation or an unanswered request.

| | `b536d18` | `c8b21b35` |
|---|---|---|
| seconds spent waiting for the host's cores | 36, 10, 11 | 6, 4, 12 |
| node CPU a request, µs | 383, 377, 382 | 412, 402, 416 |
| commit p50, ms | 145, 139, 141 | 147, 141, 147 |
| commit p99, ms | 271, 237, 249 | 460, 247, 284 |
| commit p99.9, ms | 429, 374, 438 | 2,692, 395, 571 |
| longest wait, ms | 1,093, 1,012, 1,071 | 3,968, 1,221, 1,309 |
| largest node, MB | 1,944, 1,997, 1,923 | 1,964, 1,992, 1,967 |
| $ a million commits | 0.329, 0.329, 0.331 | 0.331, 0.332, 0.328 |

The medians of CPU differ by 8%, those of p50 by 6 ms, and those of p99 by 34 ms. CPU and the longest wait are worse in every run.
All three runs of `c8b21b35` missed the mark for p50, and the first and last that for p99 too. The first and last of `b536d18` missed the mark for p50, and the first that for p99 too.

The first run of `c8b21b35` had a much longer tail, though it waited little for its cores. We did not trace it, and three runs cannot tell whether the fixes caused it.
