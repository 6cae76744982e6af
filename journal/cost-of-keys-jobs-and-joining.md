# What the fixes to keys, jobs and joining cost

This compares `76f49bab` (before) with `d13bee2e` (after), each with its defaults, so the figures are the cost of all the commits between them.

## Method

As for [admission and the checks](cost-of-admission-and-checks.md): one virtual machine (32 cores of an AMD EPYC, 128 GiB) that ran nothing else, on a shared host.
Each commit ran three times under its own lab, alternately, beginning with `76f49bab`. Seed 1, no warm-up run, none left out. testing/lab and the workloads are the same in both.

    cargo build --workspace --profile quick --locked
    sed 's/^stored = 18_500/stored = 4_300/' workloads/steady.toml > /tmp/steady.toml
    target/quick/roost-lab run /tmp/steady.toml --warmup-s 30 --duration-s 60 --ignore-marks \
        --scratch "$(mktemp -d -p /dev/shm)" --out out/steady

## The six runs

No run had a violation, an unanswered request, a lost term, a healthy takeover, or a failed attempt in its timed part. Times are in ms, and missed marks are bold.

| | mark | before | after | medians |
|---|---|---|---|---|
| commits a second | 1975 | 2,021; 2,021; 2,019 | 2,020; 2,021; 2,020 | 2,021 → 2,020 |
| read p50 |  | 137.0; 136.7; 136.7 | 137.3; 136.3; 135.4 | 136.7 → 136.3 |
| read p99 | 60 | **250.7**; **250.1**; **251.0** | **255.7**; **253.5**; **250.5** | 250.7 → 253.5 |
| commit p50 | 135 | **137.2**; **136.4**; **136.6** | **137.6**; **137.2**; **136.4** | 136.6 → 137.2 |
| commit p99 | 255 | **352**; **352**; **350** | **351**; **357**; **345** | 352 → 351 |
| commit p99.9 | 380 | **461**; **463**; **456** | **455**; **468**; **449** | 461 → 455 |
| commit p99 drift | 1.05 | 0.93; 0.94; 0.92 | 0.90; 0.89; 0.91 | 0.93 → 0.90 |
| interactive transaction (`orm`) p50 |  | 280; 279; 279 | 279; 279; 277 | 279 → 279 |
| create p50 | 370 | 354; 367; 344 | 346; 348; 350 | 354 → 348 |
| create p99 |  | 748; 809; 690 | 685; 611; 629 | 748 → 629 |
| wake p50 | 370 | 339; 336; 342 | 340; 340; 338 | 339 → 340 |
| wake p99 | 700 | 618; 629; 623 | 607; 647; 680 | 623 → 647 |
| the longest wait |  | 783; 996; 855 | 716; 805; 767 | 855 → 767 |
| bucket writes a second |  | 117.2; 117.0; 116.8 | 117.1; 117.0; 116.7 | 117.0 → 117.0 |
| bucket reads a second |  | 104.3; 99.8; 104.7 | 105.0; 103.3; 104.5 | 104.3 → 104.5 |
| bucket kB written a commit | 14 | 11.48; 11.31; 11.49 | 11.39; 11.30; 11.25 | 11.48 → 11.30 |
| dollars for a million commits | 0.35 | 0.3069; 0.3056; 0.3065 | 0.3070; 0.3065; 0.3064 | 0.3065 → 0.3065 |
| CPU for a request, µs |  | 554; 487; 517 | 542; 498; 489 | 517 → 498 |
| the largest node, MiB |  | 881; 861; 861 | 867; 861; 848 | 861 → 861 |
| seconds that the cores waited for the host's |  | 67; 60; 24 | 64; 18; 7 | 60 → 18 |
| violations |  | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| unanswered requests |  | 0; 0; 0 | 0; 0; 0 | 0 → 0 |

## What they show

- No clear cost: the ranges overlap for every figure but create p99, which was lower after (of only about 150 creates a run).
- Three medians after lie above the range before: commit p50 (+0.6 ms, 0.04 ms above it), read p99 (+2.9 ms) and wake p99 (+24 ms). Three runs cannot tell these from noise; no cause was looked for.
- Both commits miss the same four marks in every run, as on the earlier page. The runs pass only with `--ignore-marks`.
- The host was busier than for the earlier page (7 to 67 s of waiting, against 3 to 15), and more so for the runs before. That may flatter the runs after: do not read the lower CPU as a gain.
- These runs say nothing of overload, backlogs, quotas, faults, upkeep over a whole run, or commits after `d13bee2e`.
