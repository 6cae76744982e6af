# What witnessed reads cost

A default read now [waits for a write to the bucket](witnessed-reads.md), where it trusted a lease. This compares `f8073616` (before) with `e56a3fc9` (after), each with its defaults.
The two commits also differ by all the other fixes between them, so the figures are the cost of those together.

## Method

One virtual machine with 32 cores of an AMD EPYC and 128 GiB ran nothing else, though its host had other tenants. It held the four nodes, the load and the simulated `cloud` bucket, with the data in memory.
Each commit ran three times under its own lab, alternately, beginning with `f8073616`. Every run had seed 1, and none was left out.

    cargo build --workspace --profile quick --locked
    sed 's/^stored = 18_500/stored = 4_300/' workloads/steady.toml > /tmp/steady.toml
    target/quick/roost-lab run /tmp/steady.toml --warmup-s 30 --duration-s 60 \
        --scratch "$(mktemp -d -p /dev/shm)" --out out/steady

At 30 + 60 s, this is shorter than ["`steady`, shortened"](main-job-measured.md#steady-shortened), and says nothing of upkeep over a whole run.

## The six runs

No run had a violation or an unanswered request. Times are in ms, and missed marks are bold.

| | mark | before | after |
|---|---|---|---|
| commits a second | 1,975 | 2,021; 2,022; 2,021 | 2,021; 2,021; 2,019 |
| read p50 | | 4.8; 4.6; 4.9 | 135.8; 137.0; 136.9 |
| read p99 | 60 | 15.3; 13.4; 14.7 | **252; 252; 246** |
| commit p50 | 135 | 133.0; 134.6; 134.98 | **135.7; 137.9; 137.6** |
| commit p99 | 255 | 250; 252; 251 | **349; 355; 348** |
| commit p99.9 | 380 | met; the figures were not kept | **454; 457; 451** |
| an interactive transaction (the group `orm`), p50 | | 146; 146; 147 | 276; 282; 278 |
| wake p50 | 370 | 335; 332; 336 | 334; 338; 337 |
| wake p99 | 700 | 613; 640; 609 | 658; 613; 653 |
| the bucket's writes a second | | 118.1; 118.0; 118.0 | 118.0; 117.8; 117.8 |
| the bucket's reads a second | | 102.2; 99.5; 100.6 | 102.7; 104.2; 101.7 |
| dollars for a million commits | 0.35 | 0.309; 0.308; 0.309 | 0.308; 0.308; 0.308 |
| dollars an hour | | 2.25; 2.24; 2.25 | 2.24; 2.24; 2.24 |
| CPU for a request, µs | | 561; 491; 556 | 489; 554; 541 |
| the largest node, MiB | | 857; 852; 871 | 863; 865; 852 |
| seconds that the machine's cores waited for the host's, in all | | 35; 3; 27 | 9; 41; 35 |

## What they show

- A default read takes as long as a commit.
- **Three marks on commits are missed too, in every run.** An interactive transaction now also waits for the bucket when it takes its snapshot, and takes nearly twice as long.
  Such transactions are 7% of the commits, which would explain the p99 and p99.9. The other groups' percentiles were not kept, so that is an inference.
- Wakes, the bucket's requests, dollars, CPU and memory have ranges that overlap.

`e56a3fc9` was not run with `ROOST_QUICK_READS=1`, so these runs do not show that it meets the marks with quick reads.
