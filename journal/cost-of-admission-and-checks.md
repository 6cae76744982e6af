# What the fixes to admission and the checks cost

Several fixes lie on a commit's path: the admission of requests and retries, a transaction's memory, the scopes of keys, and the checks of records and terms.
This compares `05a408a2` (before) with `02966966` (after), each with its defaults. They are 57 commits apart, so the figures are the cost of all those together.

## Method

As for [witnessed reads](cost-of-witnessed-reads.md): one virtual machine with 32 cores of an AMD EPYC and 128 GiB ran nothing else, though its host had other tenants. It held the four nodes, the load and the simulated `cloud` bucket, with the data in memory.
Each commit ran three times under its own lab, alternately, beginning with `05a408a2`. Every run had seed 1, and none was left out.

    cargo build --workspace --profile quick --locked
    sed 's/^stored = 18_500/stored = 4_300/' workloads/steady.toml > /tmp/steady.toml
    target/quick/roost-lab run /tmp/steady.toml --warmup-s 30 --duration-s 60 \
        --scratch "$(mktemp -d -p /dev/shm)" --out out/steady

## The six runs

No run had a violation or an unanswered request. Times are in ms, and missed marks are bold.

| | mark | before | after | medians |
|---|---|---|---|---|
| commits a second | 1,975 | 2,020; 2,020; 2,021 | 2,022; 2,022; 2,019 | 2,020 → 2,022 |
| read p50 | | 135.5; 135.2; 135.8 | 134.8; 135.6; 136.0 | 135.5 → 135.6 |
| read p99 | 60 | **252; 248; 250** | **251; 249; 245** | 250 → 249 |
| commit p50 | 135 | **136.2; 135.5; 137.2** | 134.3; **136.3; 136.1** | 136.2 → 136.1 |
| commit p99 | 255 | **351; 348; 351** | **344; 348; 348** | 351 → 348 |
| commit p99.9 | 380 | **458; 455; 453** | **458; 456; 450** | 455 → 456 |
| an interactive transaction (the group `orm`), p50 | | 277; 278; 277 | 273; 276; 278 | 277 → 276 |
| create p50 | 370 | 354; 348; 341 | 363; 361; 359 | 348 → 361 |
| wake p50 | 370 | 334; 334; 336 | 336; 333; 338 | 334 → 336 |
| wake p99 | 700 | 645; 639; 621 | 639; 662; 660 | 639 → 660 |
| the longest wait | | 775; 767; 789 | 824; 826; 932 | 775 → 826 |
| the bucket's writes a second | | 117.8; 117.2; 117.5 | 117.0; 116.6; 117.0 | 117.5 → 117.0 |
| the bucket's reads a second | | 102.8; 104.1; 103.6 | 100.7; 104.9; 102.4 | 103.6 → 102.4 |
| dollars for a million commits | 0.35 | 0.309; 0.307; 0.307 | 0.306; 0.305; 0.306 | 0.307 → 0.306 |
| CPU for a request, µs | | 516; 523; 480 | 459; 497; 491 | 516 → 491 |
| the largest node, MiB | | 873; 863; 875 | 850; 852; 867 | 873 → 852 |
| seconds that the machine's cores waited for the host's, in all | | 5; 15; 4 | 8; 13; 3 | 5 → 8 |

## What they show

- Commits, reads, CPU and memory show no cost: their ranges overlap. Dollars differ by under 1%.
- **Creates and the longest wait were slower in every run after than in any before**, by 13 ms and 51 ms at the medians. The median of wake p99 rose by 21 ms, with ranges that overlap.
  A run times only about 150 creates, and the longest wait is one sample. The cause was not looked for.
- Both commits fail the workload on the marks that default reads already missed.

No attempt failed in the timed part of any run, so these runs say nothing of admission under overload or with a backlog of retries. At 30 + 60 s, they also say nothing of upkeep over a whole run.
