# Landing the refused work

## The problem

CI had refused four submissions in a row, each for another reason, so main was still `aa27ec44`. The work came back as one uncommitted tree, which is `83884523`. Its history is gone for a second time, so `d553fb23` and the later hashes in this journal do not resolve either.
Only what CI needs, the fixes of losses and wrong answers, and a few small holes in security went in beside it, with two fixes without which a backup hung or could not be restored. Hangs, memory and overload were listed and left.

## The refusals

| what failed | cause | what was done |
|---|---|---|
| `stores`: SeaweedFS lost a port | The rig released its ports before the store took them | Every rig that picks its ports takes them below the kernel's range, and each step runs in a network of its own (`scripts/isolated`) |
| `breaks`: `only-a-majority-carries-on` | Its rule is alive. Splits had been given seeds of their own, which the script never played | [A named scenario for each deliberate bug, and a bounded search](breaks.md) |
| `faults`: a wait of 25.4 s | [Four slow steps in a chain of failovers](chains-of-faults.md), mended in the refused work | The judge is unchanged. It now names the faults around a late write. The two corrections that were proposed for it were not made, since either would only excuse more |
| `verify` failed a copy of a stopped fleet | [The script listed only 1,000 of 1,107 keys](bugs/backup_keeps_other_timeline.md), so `verify` was right | It prints what `verify` said |

The recovery of the tree had also turned two links to `clippy.toml` into plain files, which would have been a fifth refusal.

Each step now has a time limit, and a run's last ten lines name each failed step with its first causes.
The check of history accepts `UNCHECKED` beside running nodes, as the manual allows, and demands a clean `verify` of the stopped fleet too. A reviewer called the first half looser and the second strict.

## The first full run

`0a6a0d69` took 41 minutes on 24 cores, beside other work on the other eight. It failed one step, `python`, on two unused imports in a new script; with those gone, that step passed by itself.
In `faults` the longest wait was 16.2 s, and in `promises` 13.8. The fleet of `aa27ec44` was upgraded under load with no violation. `breaks` took 874 s, where its miss had taken 3,020.

The run is not yet down to 30 minutes. The steps that judge by time need 3,500 s on eight cores each, and begin only after the plain scripts, which begin after the clients' tests.

## The fifth refusal

`21bbe988` passed a full run, and CI then failed [one test on Azurite](bugs/frozen_term_was_counted.md). There were three causes.

**The rig.** Azurite is one thread, and answers 600 to 700 requests a second on a free core. Each node that joins a small fleet writes 512 placeholders at once, and sends a copy of each that seems late. Four fleets did that together.
The kernel's log shows that Azurite's queue of new connections overflowed in the failing run, and a connection that is dropped there waits for a second or more.
Our first guess, that `nice` had starved Azurite, was at best a part: it was at its limit on a free core too.

| four failovers on Azurite | requests | its CPU | beside five busy loops on four cores |
|---|---|---|---|
| Four fleets at once | 13,200 | 25 s | 4 tests of 4 failed, and 4 of 11 nodes gave up a term |
| One at a time | 15,600, of which 5,800 were needless copies | 30 s | not run |
| One at a time, with `--bucket-writes-per-s 150` | 6,800 | 13 s | all passed, with no needless takeover |

Each figure is of one run. Our second guess, that a joiner sends 23 listings at once, was a misreading: `others` in that warning counts overdue requests of every kind.

**The test** counted lost terms, and now names the one that it froze.

**The node** was wrong to resign, by rule 10: the whole store was slow, and it had no database. By reading, a node with many requests under way needs new connections, while its idle peer has warm ones.
After one lost race the next ones overlap, four a second, so one stall of 3 s gives all ten points. They repeat the sprint of a request that is no longer overdue. None of that was changed with the tests.

## The hunt for a sixth

These ran on `21bbe988`, on four cores, 5 to 14 at once and beside each other or busy loops.

| what | runs | failures |
|---|---|---|
| The fleet tests | 3 of 276 | 3, of two causes |
| The engine's tests; those of the host, the bucket, the lab, the API and the commands | 2; 3, and the unit tests 7 to 300 | 0 |
| The plain scripts; those that wait | 436; 15 | 0 |
| Nine timed scripts with the least margin or most chance | 5 each | 0 |
| The Python and TypeScript suites | 1 each | 0 |
| The stock clients but for Rust's, the console and the example | 3 each | 0 |

- [A test crashed as it dropped its bucket](bugs/dropped_bucket_crashes_test.md).
- `a_flood_of_greedy_queries_fails_for_want_of_memory_and_the_node_lives` failed twice. A node runs slow SQL at a tenth of the usual priority, and beside busy loops it got 3.7 s of CPU in 50. The test is unchanged, and now runs last and alone.
- `roost dev` prints its nodes a quarter of a second before they all know each other, in 48 starts of 48. A database that is made then may move, and the stock clients' tests would kill the wrong node, or find no owner. None was seen to fail. Their rigs now wait until the nodes have met, and TypeScript's test of a lease asks `roost_owner()`, as its others do.
- By reading, `rust` starved itself. Each of the simulator's tests of seeds takes a thread for every core, and those began together with the fleets and stores, at the same priority. They are now the step `simulator`, at `nice` 15, and nothing that runs by the real clock is niced.
- In the first full run, `repro` began 55 s before `rust` had ended. Its scripts have sessions of their own, by which Linux shares the cores, so it now waits for `rust` and `stores`.

What is left is in the checks under faults, which need eight cores and were not repeated. The longest wait of `faults` has been 16 to 17 s of its 20.
Three open bugs show only by speed, and CI fails if one of their scripts holds. Run to their ends, `stall_outgrows_node` reached 630 MiB of 512, and `many_threads_outgrow_node` 409 of 256.
The thinnest check that depends on chance is `a_look_settles_a_504`, with 10 to 13 cases in `promises`. The first case of `the_revoked_change_no_rules` comes before any fault.

## What testers ran

| part | what held | finds |
|---|---|---|
| The core, with a checker of the tester's own that caught 13 of 13 lies | About 607,000 requests and 36 faults on the `harsh` bucket, with no safety check broken | 8 |
| Clients and savers | 1,280 settlements, 450 s of faults, 192 threads of `aa27ec44`, 510 random graphs | 9 |
| The operator's tools | Six life cycles from `aa27ec44` through an upgrade, backups, an adoption and restores, with about 29,000 writes under faults | 3 |
| The fixes of txids, waits, timers, leases and keys | 3,638 trials of fences, 1,231 reads, 1,140 waits | 7 |
| The fixes of the clients and savers | | 6 |
| The fixes of exports, migrations and backups | 98 random exports and forks | 4 |
| The fix of [the end of a transaction](bugs/end_of_a_transaction.md) | A fleet mixed with `aa27ec44` | 8 |
| The fixes of those finds, but for the last row's | 150 transactions shared by threads | 5 |

None of the first three lost an acknowledged write on a node. Most of the later 30 finds were regressions of that day's fixes, each of which had passed its author's tests.
Nobody tried the last changes: the beat that tells a pause, and the savers' third round. The second form of the end of a transaction had a tester for only five minutes, who found no error in 57,000 transactions with no fault.
That tester found its two adapted scripts as strict about data, and looser about recovery. One allows the `TRANSACTION_LOST` that the manual names, and the other's 25 tries are now 8. Since no rate refuses a `COMMIT`, `refused_commit_applies_later` still lacks a variant with a suspension.

## Leads with no script

- On nodes of 256 MiB with large replies, hot databases waited 40 to 110 s. That run filled its disk, and was not judged.
- In a split three ways, 17 writes took 20 to 29 s, perhaps by their client's choice of node.
- Settling a `POST /lease` gives a pipeline's body, and not the first reply.
- A timer with a `NOCASE` name and a `BINARY` key once got another's payload.
- In format 4, steady deletions let backups exit 0 without pruning.
- A `COMMIT` that is repeated after a fleet's restore gets `BATON_INVALID`, though the backup has that commit.
- `backup get` lacked a layer that `verify` had named, apparently one that only history needs.
- A timer that was handed out seems to wait out its whole `ttl` after a restore or an adoption.
- By reading, a tail skips rows after a restore. An infinite payload of a timer arrives as `b'Inf'`.
- Python's `execute("INSERT OR FAIL ...")` raises with rows committed, as SQLite does, where its README says "rolled back".
- By reading, a clock that is 2 to 3 s slow may err by over 3 s on a slow bucket.
- In JavaScript, a task's argument with a getter that throws now fails the task.
