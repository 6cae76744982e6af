# What the lender's marker and the fixes beside it cost

This compares `0629eded` (before) with `afd1e89d` (after), each with its defaults. They are 46 commits apart, so the figures are the cost of all those together.
One of them, `992e430f`, makes each creation and fork read the [lender's marker](lenders-marker.md).

## Method

As for [keys, jobs and joining](cost-of-keys-jobs-and-joining.md): one virtual machine (32 cores of an AMD EPYC, 128 GiB) that ran nothing else, on a shared host.
Each commit ran three times under its own lab, alternately, beginning with `0629eded`. Seed 1, no warm-up run, none left out. testing/lab and the workloads are the same in both.

    cargo build --workspace --profile quick --locked
    sed 's/^stored = 18_500/stored = 4_300/' workloads/steady.toml > /tmp/steady.toml
    target/quick/roost-lab run /tmp/steady.toml --warmup-s 30 --duration-s 60 --ignore-marks \
        --scratch "$(mktemp -d -p /dev/shm)" --out out/steady

## The six runs

No run had a violation, an unanswered request, a lost term, a healthy takeover, or a failed attempt in its timed part. Times are in ms, and missed marks are bold.

| | mark | before | after | medians |
|---|---|---|---|---|
| commits a second | 1975 | 2,022; 2,021; 2,022 | 2,021; 2,021; 2,022 | 2,022 → 2,021 |
| read p50 |  | 136.8; 138.1; 137.6 | 136.1; 136.4; 136.5 | 137.6 → 136.4 |
| read p99 | 60 | **248.9**; **249.7**; **248.9** | **250.7**; **250.0**; **249.6** | 248.9 → 250.0 |
| commit p50 | 135 | **137.9**; **139.1**; **137.8** | **136.3**; **137.1**; **136.7** | 137.9 → 136.7 |
| commit p99 | 255 | **353**; **355**; **350** | **351**; **350**; **352** | 353 → 351 |
| commit p99.9 | 380 | **461**; **465**; **454** | **452**; **456**; **461** | 461 → 456 |
| commit p99 drift | 1.05 | 0.93; 0.90; 0.91 | 0.92; 0.93; 0.89 | 0.91 → 0.92 |
| interactive transaction (`orm`) p50 |  | 281; 282; 280 | 278; 278; 279 | 281 → 278 |
| create p50 | 370 | 345; 342; 364 | 364; 360; **378** | 345 → 364 |
| create p99 |  | 785; 617; 572 | 655; 755; 790 | 617 → 755 |
| wake p50 | 370 | 335; 340; 337 | 327; 335; 338 | 337 → 335 |
| wake p99 | 700 | 645; 635; 615 | 621; 622; 637 | 635 → 622 |
| the longest wait |  | 941; 792; 702 | 827; 933; 818 | 792 → 827 |
| bucket writes a second |  | 117.1; 116.6; 116.7 | 117.4; 117.3; 116.9 | 116.7 → 117.3 |
| bucket reads a second |  | 101.5; 104.2; 103.7 | 112.8; 111.9; 112.3 | 103.7 → 112.3 |
| bucket kB written a commit | 14 | 11.43; 11.35; 11.29 | 11.30; 11.48; 11.29 | 11.35 → 11.30 |
| dollars for a million commits | 0.35 | 0.3061; 0.3055; 0.3060 | 0.3093; 0.3086; 0.3079 | 0.3060 → 0.3086 |
| CPU for a request, µs |  | 584; 552; 527 | 501; 535; 477 | 552 → 501 |
| the largest node, MiB |  | 871; 871; 877 | 890; 876; 887 | 871 → 887 |
| seconds that the cores waited for the host's |  | 12; 95; 37 | 68; 51; 11 | 37 → 51 |
| violations |  | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| unanswered requests |  | 0; 0; 0 | 0; 0; 0 | 0 → 0 |

## What they show

- **Creates are probably slower.** Their p50 rose by 18 ms (5%), was higher in each pair of runs, and missed its mark once. But the ranges overlap (342 to 364, against 360 to 378), and a run has only about 150 creates.
  Their p99 rose by 138 ms, inside the range before. A creation now waits for the slower of two markers' reads, which would fit.
- **Bucket reads rose by 8.6 a second (8%),** and the ranges are well apart. That is more than the 2.5 creates a second.
  `find_record` reads the markers through `Store::race`, which sends extra copies while reads are to spare, so the one new read can be several requests. That comes from reading the code: reads were not counted by key.
- Dollars for a million commits rose by 0.8%, with the ranges apart, and stay under the mark. The extra reads make up about two thirds of that.
- Three more medians after lie above the range before: read p99 (+1.1 ms), bucket writes (+0.6 a second) and the largest node (+16 MiB). Their ranges overlap, and three runs cannot tell these from noise.
- Read p50, commit p50, `orm`, wake p50 and CPU have medians below the range before. No cause was looked for, and the host was busy and uneven (11 to 95 s of waiting): do not read them as gains.
- Both commits miss the same four marks in every run, as on the earlier page, and the last run after misses create p50 too. The runs pass only with `--ignore-marks`.
- The workload has no forks. These runs say nothing of them, or of a bucket that is short of reads, overload, backlogs, quotas, faults, upkeep over a whole run, or commits after `afd1e89d`.
