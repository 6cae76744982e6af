# A review of peeks, young rings and steps, and of the tests and proofs beside them

This is a model's review, by a reviewer who wrote none of the changes. It compares `ab015441` with `817c9584`.
It is all by reading: nothing was built or run. Later commits may have mended what it finds.

## The code

No way to lose an acknowledged write was found. Two wrong answers were, and `efca8ca1` mends both, with tests.

| where | the wrong answer |
|---|---|
| `Context::relies_on` | A page of the base counted as no commit's, and the durable `txid` was that at the request's arrival. So if a checkpoint came while a request waited in line, its `Roost-Txid` named an older state than its rows. |
| A WebSocket's `close_stream` | Once a statement had been refused, or told of the loss, the close of a lost provisional transaction succeeded. By the manual, that makes its rows hold. |

These were followed and found sound:

- **Peeks.** Every seal takes the slot that is peeked at. Only a peek sent after a request's arrival counts, and none is sent once the log is hushed. The read lease is still required.
- **Young rings.** The log's limit is read before the record that vouches for it is made, and rises only once that is published. It also bounds peeks. A placeholder replaces nothing.
- **Steps.** A transaction's witness is replaced with each new snapshot. A pooled connection keeps no pages. A script cannot hide the end of a provisional transaction. No commit rests on a reserved turn.

A peek proves a little less than a segment in two cases, each of which also needs a stopped clock. [A cache that ignores the query](peeks.md) can answer it.
And if a log's last segments are set back by a round, the seal's window ends early: the next segment would meet a seal, but the window's last slot has none.

## Checks that are weaker

A fault test's limits, timing, workload and seeds may not change to make it pass. One that is wrong, or whose subject has gone, must give way to one as strict.

| check | what changed | remedy |
|---|---|---|
| `overload.rs`: the two `other_tenants_…` | They wanted nine in ten new commits of the backlogged databases within 1 s, and passed. They now time six other tenants. Three expected failures of 12 seeds are deleted. [The note](bugs/new_commits_wait_behind_retries.md) admits it | Keep the old assertions as expected failures. No test now shows that open bug |
| The simulator's rule on doubted times, and `past_judge.py` | With right clocks no time could be refused. Now those of a stall that ends in a seal can be. The judge excuses any time within 4 s of any fault | Excuse only a fault that stalled an owner's writes. List [this cost](times.md#a-pause) among the known issues |
| `stalls.rs`: `a_node_that_has_just_started_tries_a_large_upload_within_three_seconds` | It failed with the catalogue, so the database's home now starts last. A founder is no longer held to the limit | Play the founder too, as an expected failure if need be |
| `test_parallel_tools_that_ask_in_another_order_keep_their_own_answers` | Its question held a counter, which was taken out. Such a program of `aa27ec44` now gets `QUESTION_CHANGED` on every resume. The changelog says so | Keep that case, and assert the refusal |
| The simulator's check of P3 | A peek counts as contact with the bucket, once any clock in the run has stopped. That is right for the paused node, and stale reads are judged as before | Limit it to that node's term |
| `store_clock_sticks_in_stamps.py` | It wanted the right rows, and now also takes any 400. The proof allows a refusal, but this one predates the fix | Check the message. Only the seeds of `--clocks` test the fix |
| Five expected failures in `absence.rs`, `backups.rs`, `salvage.rs` and `tampering.rs` | They now pass, in format 5. Their bugs are still open in format 4 | Play format 4 too |

The remedies for the founder, P3, the clock's script and format 4 have since been made.

Two new checks show less than their names say. `transaction_burst_refused.py` begins 160 transactions by default, where the report had 200, and no known issue has the rest.
`nor_does_one_whose_watermark_is_a_whole_round_before_the_first_seal` holds without its fix, as its author found.
No seed has caught `a-step-forgets-its-witness` or `a-provisional-end-needs-no-witness`, and CI does not switch them on.

## The other changed checks

| verdict | checks |
|---|---|
| As strict | `ring.rs` and the rule on full rings. `repeats.rs`, `damage.rs` and the count of pings in `cpu.rs`. The rulings in a flood, for the new door. `older_node_forwards_a_read.py`. The scripts that read whole listings. `test_bursts.py`, with a false clock and a count of connections. The savers' tests of a late result, and of stored threads |
| Stricter | Retention in runs whose clocks stop. The catalogue's five rules. `garbling.rs`, `memory.rs`, `sweeps.rs`, `cold_pages.rs` and `deletion.rs`, as [the last review](review-of-format-5.md) asked. The savers' counts of requests, but for one that became an upper bound. Each expected failure that must now pass |
| Gone with their subjects | The tests of spare rings, lanes and windows. The expected failure that wanted a right stamp after a hidden pause, which cannot be had |
| Passing under a changed promise | The first reader of a lapsed lease wakes its database. A quick reader's lost `COMMIT` succeeds. Only format 4 lets a name start again. `steady` has the marks for default reads, and `steady-quick` the old ones |

## New checks that depend on the machine's speed

| check | its margin |
|---|---|
| `transaction_burst_refused.py` | The line takes 16.6 s of the 19.5 that it has. That is 18 ms for each transaction, with 160 threads of Python and random latencies. It is the likeliest to fail, and the simulator already has the case |
| `second_restart_fills_rings.py` | 20 s on real nodes. `needs.toml` does not mark it as timed, so it shares its cores |
| `test_a_run_that_has_timed_out_keeps_its_thread_while_a_node_goes_on` | Its node must begin within a step's 5 s |
| `deferred_transaction_starves.py` | Half of 40 must commit, each within a reservation of about one round trip to the bucket |

`a_wake_reads_a_head_and_a_block_of_each_run_in_the_round_trip_of_its_record` is deterministic, but counts the background's reads too, and has failed on some builds.

## Proofs and guards

These rows have moved to [Limits with a guard or a proof](../docs/known-issues.md#limits-with-a-guard-or-a-proof), or were closed.

### Those that do not show what their rows claim

| row | the gap | left to try |
|---|---|---|
| `js_default_is_never_saved` | The rest has neither. An edit in place of a `DeltaChannel`, or before an `updateState`, is lost with no error | Refuse both |
| `saves_reorder_parallel_calls` | The guard covers part. In the rest a branch acts on another's result, and in JavaScript with no error | Call it open |
| `answer_reaches_changed_question` | The proof shows that two nodes must both get the answer, or neither. Neither is safe, so "both" is a choice. With no inspector, JavaScript silently compares nothing | Ask again after an update. Refuse where no value can be seen |
| `older_record_is_served`, `expired_database` | Believing a record while a failover is short of reads is, by [the journal](catalogue.md#what-is-left-and-why), "a choice for speed and no proof". The other case is also listed as open, as `last_wake_is_forgotten` | List both once, as open |
| `tool_runs_twice` | The proof holds. But the guard needs leases, and so format 5. The row omits that a resume can run beside a thread that a cancelled async node has begun, and that case has no test now | Say both |
| `last_segments` | The first case has its proof. The two of `aa27ec44` have no guard, though they end with that release's logs | Nothing |

### Those that hold

| row | what it assumes |
|---|---|
| `look_does_not_settle_a_504` | That a caller heeds `"settled": false` |
| `store_clock_sticks_in_stamps`, `time_is_inexact` | That a node's clock, or a proxy's, is not wrong by just as much |
| `commit_again_no_reply`, `status_misreads_lease`, `upgrade_breaks_regexp_index` | Nothing |
| `approved_tool_runs_twice`, `old_thread_skips_approved_tools`, `refused_command_saves_update` | That a refusal will do for an older thread. It met 31 of 100 random ones |
| `edit_misplaces_answer` | That the root graph's case is the design. Another row has it |
| `unlisted_owner`, `repair_destroys_sound_fork`, `expired_source_destroys_fork` | Format 5, and a part of the catalogue that is not lost too |
| `flood_refuses_the_innocent` | That the door is not wholly full. It is closed on one scenario, while [`overload-small` collapses further](tickets.md#on-real-nodes) than before |
| `adopted_spare_has_holes`, `second_restart_fills_rings` | Nothing |

## What was not read

- The code of tickets, the door and the router; of the catalogue's parts and spills; of the clocks; of S3 Express; and of both clients and savers. Their notes were taken at their word.
- The models of wills and of the catalogue, the simulator's `clocks.rs` and `pauses.rs`, most of its `catalogue.rs`, and the new checks in `tests/promises`.
- Unit tests that stand inside source files, and the deleted ones of windows and shedding.
- Tests that did not change. One that holds a read by stalling only writes may now pass without holding it.
