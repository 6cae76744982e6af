# The simulator

## The problem

The bugs that matter need a write that lands late, a freeze and a seal to meet within one round trip. Real processes meet such
a thing rarely and never twice. `testing/sim` runs the real `Node`, SQLite included, on one thread, with every choice drawn from a seed.

    cargo run -p roost-sim --profile sim -- run --count 10000 --paths
    cargo run -p roost-sim --profile sim -- replay 817 --logs requests
    scripts/breaks

A seed draws the fleet, its limits, the clients, and a subset of 20 kinds of fault. After 20 to 120 s of them (one run in fifty
lasts long enough for idempotency records to expire) everything heals. Every database must then take a write within 20 s, in about half of the
runs the garbage must go, and fresh nodes read everything back.

## Choices

- **An executor of our own**, and not tokio with a paused clock: it picks among ready tasks at random, freezes a runtime or one task
  at any await, and gives each node its own clock. The node already took its world through traits, so no other was tried.
- **The checkers see only replies and the bucket.** They decode each write as it lands and work out what a successor could recover.
  That may never fall, and must cover whatever a reply shows. So a lost write is caught when the bucket first allows it, and needs
  no failover at the right moment afterwards. Idempotency records tie a reply to its transaction, and `roost_epoch()` ties it to a term.
- **Each reply shows a digest of all writes so far**, so the history needs no search for a linearisation.
- **A fault is a value that is dropped.** Healing is killing the tasks that hold them.
- **A request to the bucket is a task of the world's**, so it lands after its sender has given up or died.

## Can the checkers fail?

`scripts/breaks` switches on each bug of `testing/breaks` in turn, and [each now has a scenario too](breaks.md). (They were patch files at first, which stopped applying whenever the code moved.) Seeds that failed, of the first 200:

| break | seeds | break | seeds |
|---|---|---|---|
| acknowledge before the PUT | 200 | resume after a slow release | 54 |
| no seal | 200 | durable out of order | 24 |
| a seal one slot short | 199 | no wait for read leases | 17 |
| no gate on reads | 178 | doubt is forgotten | 17 |
| a reused epoch | 175 | no read lease for reads | 16 |
| keys dropped at a checkpoint | 174 | delete before the swap | 14 |
| a claim before the seal ends | 156 | the sweep forgets commits | 7 |
| keys dropped at a failover | 148 | the watermark passes pending records | 6 |
| a 409 taken as a loss (by the node's own assertion) | 97 | the disk is trusted | 6 |
| no gate on checkpoints | 84 | strict reads trust the clock | 3 |

That was before the log had a ring. The breaks that concern the log were then run again, on the first 300:

| break | seeds | break | seeds |
|---|---|---|---|
| no seal | 300 | the owner writes over a seal | 135 |
| a seal one slot short | 300 | no wait for read leases | 13 |
| the watermark passes unpacked records | 297 | a cell is reused before the watermark is published | 11 |
| a claim before the seal ends | 242 | | |

All 31 were run again, those of the log and the seal after the seal was shortened, each until a batch of seeds caught it, and all were caught. One needed over 300 seeds: a layer that is written before
its GC intent is published leaves an orphan only if its writer dies just then. A rule now looks at every swap that changes layers, and catches it in 9 seeds of 12.

## Rare paths

The first mix reached three paths only once in 200 seeds. Three things were added for them: a fault that gives a replaced node the
bucket back one prefix at a time, databases that rest, and runs that ask for nothing until the sweep is over.

| seeds that reach it | first mix, of 200 | now, of 6,000 |
|---|---|---|
| a sweep moves commits into a record | 1 | 271 |
| a sealed term's claim lands | 1 | 89 |
| a pack has gone when it is read | 1 | 136 |
| a sealed term's checkpoint lands | 7 | 374 |
| a node sheds databases | 0 | 615 |

No seed reaches a claim from the claimant's own term, which takes a damaged layer; the damage scenarios do.
At first nothing collected two kinds of garbage ([now it does](garbage.md)), and the same 6,000 seeds counted them: 170 orphan layers in 87 seeds, and 793 segments
or packs that landed 28 s or more after their term's seal, in 238.

## Campaigns

On 8 threads of a busy 32-core machine, with the `sim` profile.

| seeds | simulated | took | failed |
|---|---|---|---|
| 2,000 to 7,999 | 161 h | 218 s | 18, none served within 20 s (abandoned retries) |
| 10,000 to 15,999 | 200 h | 183 s | 1 (the open transaction) |
| 20,000 to 25,999 | 200 h | 231 s | none |
| 30,000 more, on six other machines | 988 h | 170 s | 1 (the missed seal) |
| 2,000,000 to 2,100,799 on `2a6d7c9`, on 14 machines | 3,300 h | 186 s | 3 (two scans; idempotency records) |
| **the same 100,800 on `906037e`**, on 9 machines | 3,300 h | about 6 min | **none** |
| 41,000 from 0 up, on four builds between `a597336` and `42b76b6` | 2,800 h | | 5 (two waits counted as running time; three late sweeps) |
| **3,000,000 to 3,099,999 on `2909ef5`**, on 6 machines | 6,884 h | 15 min | **2** (a late sweep; seed 3,098,421). Both are fixed: see [bugs.md](bugs.md#a-write-got-into-a-pack-although-no-segment-had-landed-for-over-a-lease) |
| 2,000 with `--sql`, on the same | 85 h | 13 s | none |
| 15,600 from 0 and from 4,000,000 up, on three builds from `adb2fd3` to `0b2160d`, on 6 cores | 1,082 h | 22 min | 1 (a seal that its sweeper had missed) |
| **5,000,000 to 5,099,999 on `1e251f9`**, on 6 machines | 6,880 h | 11 min | **1** (a late sweep; fixed since) |
| 2,000 with `--sql`, on the same | 84 h | 53 s | none |

That one is seed 5,059,121. Nine nodes share a budget of 68 writes a second, and 249 terms die. One node had eight terms left to sweep when the check's 450 s were up.
We first took it for bad luck in the dealing. But that node was sweeping 65 terms, and its peers had swept 61 of those too: it had begun them while it was nearly alone, and never gave them up ([bugs.md](bugs.md)).

With that fixed (`a114e40`), **the same 100,000 seeds passed, and so did 102,000 new ones** from 7,000,000, and the 2,000 with `--sql`.

The crate's tests took 66 s on 8 of those cores, and 186 s of CPU, in the `dev` profile.

## Wrong guesses

- We expected lost writes. None of the bugs in `bugs.md` broke P1 to P4; they were stalls, needless seals and a false error.
  Three came from scenarios that say what must *not* happen, which whole runs do not bound.
- A seed that failed makes a weak test, because any change to the node changes what it does. The seeds are kept, and the scenarios
  are what pins the bugs.

## What it cannot see

- Two threads inside one poll: tasks change only at awaits, and code takes no time to run.
- `crates/host` and `crates/api`, which it replaces. Since [lasting faults](lasting-faults.md) were added, it does run the host's reading of the bucket's replies.
- Damage that leaves no trace. A database's record that is removed with its creation marker looks like a database that was never used, and a removed segment
  looks like one that never landed, unless a later one names it or carried its commits.

## Against stock SQLite

The usual clients write one schema, so no run had met a VACUUM, a dropped table or auto-vacuum across a real checkpoint. With `--sql` one stream sends
120 requests from `testing/oracle`, the engine's own generator, through the same storm. About one request in eight is followed by a kill, a wipe, a drain or a sleep.
Every result must be stock SQLite's, page counts and `integrity_check` included. A transaction may be lost, and stock then rolls back too.

The first version passed without writing one layer: its blobs were one letter repeated, and a whole database compressed into its record.
With noise in them, 3,000 seeds ran 983,362 statements through 26,621 inheritances, 21,103 releases, 16,373 merges of layers and 11,170 records that shrank. None differed, nor in 2,000 more after the log became a ring.
A checkpoint that was made to forget the last page failed on the fourth seed.
