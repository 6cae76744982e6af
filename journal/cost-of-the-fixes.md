# What the fixes cost together

Each file in [bugs/](bugs/README.md) says what its own fix cost. This is their sum in the main job, where it is too small to measure.

`workloads/dense.toml`, shortened to 35 + 25 s, ran on a quiet machine of 32 cores with the `quick` profile. `b536d18` and `32b02b6` took turns, three runs each.
The second has the first fix of nearly every bug that had a script, but few of the mends that attacks on those led to. No run had a violation or an unanswered request.

| | `b536d18` | `32b02b6` |
|---|---|---|
| node CPU a request, µs | 379, 379, 396 | 382, 373, 387 |
| commit p50, ms | 142, 138, 143 | 138, 137, 140 |
| commit p99, ms | 259, 239, 260 | 239, 240, 243 |
| commit p99.9, ms | 385, 371, 421 | 381, 428, 386 |
| wake p99, ms | 742, 735, 748 | 757, 746, 733 |
| longest wait, ms | 1,036, 1,084, 984 | 1,142, 1,135, 1,388 |
| largest node, MB | 1,966, 1,950, 1,949 | 1,936, 1,947, 1,935 |
| $ a million commits | 0.331, 0.329, 0.326 | 0.329, 0.332, 0.331 |

Only the longest wait is worse in every run. We did not trace that. Two runs of `b536d18` missed the marks of 140 and 250 ms for commits, and none of `32b02b6` did.

This workload has no tokens, no failed requests and no faults, and few changes of schema, so it does not show the costs that fall on those.
