# Open bugs and their tests

Every open bug should have a test that is expected to fail. This is a model's count of the rows of [the known issues](../docs/known-issues.md) that do.
**Of 112 rows, 87 have one and 25 have none.** Every row that is not named below has one, and so does every row under "Lost data" and "Wrong answers".

| rows | in all | with one | with none |
|---|---|---|---|
| open bugs | 96 | 81 | 15 |
| limits with a guard or a proof | 16 | 6 | 10 |

A test counts if it has `should_panic`, a strict `xfail` or `knownBug`, or is in [open.toml](../tests/repro/open.toml). Each was matched to its row by the names in the bug's note and in the test's comment. The count ran none of the older tests.
A row counts if any of its cases has such a test, so **a row that counts can still have cases with none.**

## Open bugs with none

| rows | why |
|---|---|
| [unexplained_stalls](bugs/unexplained_stalls.md), [hot_key_waited_26_s](bugs/hot_key_waited_26_s.md), [temp_lost_near_a_move](bugs/temp_lost_near_a_move.md), [sealed_in_a_whole_bucket_fault](bugs/sealed_in_a_whole_bucket_fault.md) | The trigger is not known. |
| [strangers_take_the_cpu](bugs/strangers_take_the_cpu.md), [large_fleet_collapses](bugs/large_fleet_collapses.md), [marks_missed](bugs/marks_missed.md) | It shows only on real cores, so a test would pass or fail with the machine's load. |
| [recovery_needs_cpu](bugs/recovery_needs_cpu.md) | Its scenario now passes, and the workloads that showed the rest have not been run again. |
| [second_restore_revives_revoked](bugs/second_restore_revives_revoked.md), [fork_keeps_merged_words](bugs/fork_keeps_merged_words.md) | It takes a release before `aa27ec44`, which CI no longer builds. |
| [sqlite_vec_takeover](bugs/sqlite_vec_takeover.md) | It would take an exploit. |
| [stuck_ports](bugs/stuck_ports.md) | It takes an old kernel, or a real disk that hangs. |
| [A time in a stall](times.md#a-pause), a burst of interactive transactions, [a damaged part's listings and long sleepers](catalogue.md#a-damaged-part) | The refusal is the price of a design. A test could be written for each. |

## Limits with none

[tool_runs_twice](bugs/tool_runs_twice.md), [answer_reaches_changed_question](bugs/answer_reaches_changed_question.md), [foreign_keys_off](bugs/foreign_keys_off.md), [look_does_not_settle_a_504](bugs/look_does_not_settle_a_504.md), [refill_from_another_task](bugs/refill_from_another_task.md), [wrong_key_pops_all](bugs/wrong_key_pops_all.md), [unsafe_store_passes_doctor](bugs/unsafe_store_passes_doctor.md), [store_clock_sticks_in_stamps](bugs/store_clock_sticks_in_stamps.md), [backup_misses_a_rename](bugs/backup_misses_a_rename.md), [txid_wrong_in_a_deploy](bugs/txid_wrong_in_a_deploy.md).
The last section of the known issues says what guards each. Some of their notes tell of a test that "is expected to fail" and has since been made to pass.

## Rows that count, but weakly

- [overload_all](bugs/overload_all.md) and [restart_claims_late](bugs/restart_claims_late.md) rest on `fault_workload.py`, which needs 24 cores and fails by chance.
- [too_many_small](bugs/too_many_small.md) shares the test of [wakes_past_the_limit](bugs/wakes_past_the_limit.md), and [suspected_connections](bugs/suspected_connections.md) that of [waiting_bodies_fill_the_window](bugs/waiting_bodies_fill_the_window.md).
- [last_segments](bugs/last_segments.md) has one only for a log that an earlier release sealed.
- [call_changed_outlasts_edit](bugs/call_changed_outlasts_edit.md) has one only in Python, and [ids_and_errors_pass_for_equal](bugs/ids_and_errors_pass_for_equal.md) has none for a record's class.

## Wrong guesses, in writing the missing tests

- **A commit from before the upgrade is not always unknown to the feed.** The first scenario held, and failed only once it waited for the last sweep of the commit's term before it upgraded.
- **A narrow route alone does not make a slow sealer.** An idle node gave up within 7 s, and a peer sealed. It takes a node that is strained, and so excused.
- **An old home that cannot dial the new one loses nothing** in a fleet of two, since it gives up its databases. It takes a cut in both directions. A record that was put back after 8 s of that was refused, and after 16 s it was believed.
