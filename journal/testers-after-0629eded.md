# Testers after `0629eded`

Models tested code that they had not written: three on `0629eded`, and others on the fixes after it. [The round's table](round-of-correctness.md) has the state of each find.
The machine was busy, so times are rough.

## On `0629eded`

| tester of | runs | what held |
|---|---|---|
| recorded histories | Three runs of 11 to 12 minutes on five nodes, with every kind of request, full disks and quotas, two of them mixed with `f8073616`. Two of 13 minutes with keyed writes under a quota, on unequal or mixed nodes. Random splits, kills and freezes of two to seven nodes. Nodes of 256 MiB with commits of up to 16 MB, streams with TEMP tables among broken links, and bursts of 900 to 1,500 clients | No write was lost and no answer was wrong. 37,883 operations were linearized, `verify` passed, and a doctored read was caught. All 13,238 answered repeats got their first reply. In the splits some node always served within 20 s, but in five a majority stayed out |
| an operator's work | 14 runs of a model of 32 databases, through earlier releases, kills, upgrades and going back, killed and overlapping backups, drills, and generations of restored fleets. 73 odd schemas from each of four releases, 3,000 names from formats 1 and 4, nine kinds of token, backups of a hot database among faults, denials of each kind of object, and about 14,000 random jobs against SQLite 3.40 | No run of the model had a violation. `backup` and `upgrade --to` never exited 0 past a denial. Of the jobs' differences, those that were looked at came from the job's one transaction, or are a later SQLite's too |
| the clients | 110 s of both savers and sessions, with lost replies, a kill and four pauses. 258 histories of the Agents SDK's `Runner`, 3,348 of `@libsql/client` and 2,191 of Python's `libsql`, each against a local store. 500 of edits and time travel in LangGraph.js, 467 parallel Python graphs, and the TypeScript tutorial | All 6,609 states that nodes or callers saw were prefixes of the final ones. 4,609 session calls matched a model. The histories had no silent difference but documented ones, and no graph hung |

| tester of | finds |
|---|---|
| recorded histories | [cut_off_node_locks_out_fleet](bugs/cut_off_node_locks_out_fleet.md), [restore_undoes_key_tables](bugs/restore_undoes_key_tables.md), [many_threads_outgrow_node](bugs/many_threads_outgrow_node.md), [replies_refuse_restore](bugs/replies_refuse_restore.md), [full_disk_refuses_restore](bugs/full_disk_refuses_restore.md), [repeated_begin_loses_temp](bugs/repeated_begin_loses_temp.md) |
| an operator's work | [job_in_deploy_drops_children](bugs/job_in_deploy_drops_children.md), [backup_drops_unreadable_rename](bugs/backup_drops_unreadable_rename.md), [import_skips_unreadable_wal](bugs/import_skips_unreadable_wal.md), [job_rename_hides_orphans](bugs/job_rename_hides_orphans.md), [upgrade_breaks_regexp_index](bugs/upgrade_breaks_regexp_index.md), [dump_shifts_rtree](bugs/dump_shifts_rtree.md) |
| the clients | [js_default_is_never_saved](bugs/js_default_is_never_saved.md), [command_for_another_message_passes_for_a_repeat](bugs/command_for_another_message_passes_for_a_repeat.md), [js_late_answer_erases_first_update](bugs/js_late_answer_erases_first_update.md), [js_finished_thread_update_erased](bugs/js_finished_thread_update_erased.md), [js_update_after_overwrite_is_dropped](bugs/js_update_after_overwrite_is_dropped.md), [saves_reorder_parallel_calls](bugs/saves_reorder_parallel_calls.md), [no_after_an_error_is_taken_for_yes](bugs/no_after_an_error_is_taken_for_yes.md), [edited_subgraph_gives_yes_to_refused_question](bugs/edited_subgraph_gives_yes_to_refused_question.md), [resent_command_counts_at_next_step](bugs/resent_command_counts_at_next_step.md), [cancelled_subgraph_refuses_next_turn](bugs/cancelled_subgraph_refuses_next_turn.md) |

## On the fixes

| tester of | runs | what held | finds |
|---|---|---|---|
| the savers, on `b6e934cc` | 191 random programs in each language, against `0629eded`, and begun under `f8073616`. Resent and late `Command`s in 512 Python threads with 767 deaths of workers, and in 670 JavaScript threads with 1,089 failed savers. About 25 shapes of edits, 100 parallel subgraphs, and 120 cancelled runs | Each update counted once, and no answer was misplaced. Three Python threads raised `InvalidUpdateError`, presumably because two of the tester's subgraphs wrote one field. The random programs differed first by the intended replacement of an answer. After an upgrade, two asked a question again, as documented, and one kept an update that the new saver alone replaces | Four regressions: [new_answer_gets_old_results](bugs/new_answer_gets_old_results.md), [js_yes_to_neighbour_replaces_a_no](bugs/js_yes_to_neighbour_replaces_a_no.md), [overwrite_sum_keeps_its_wrapper](bugs/overwrite_sum_keeps_its_wrapper.md) and [command_counts_twice_across_upgrade](bugs/command_counts_twice_across_upgrade.md). One older bug: [update_state_erases_command_update](bugs/update_state_erases_command_update.md) |
| the savers again, on `b4bf2e2f` and `57ab3e4e` | Step timeouts under a paused bucket, 201 random graphs in each language against `0629eded`, and 475 random threads with 321 killed Python workers, 403 refused saves in TypeScript, pauses and a killed node. Then the scripts of its regressions once more, and 20 shapes of edit in each language | The sample of differences that was read was intended. Four threads ended in `InvalidUpdateError`, from the generator's parallel writes. On `57ab3e4e` the regressions' scripts hold | Four regressions: [stale_note_gives_old_results](bugs/stale_note_gives_old_results.md), [busy_step_never_times_out](bugs/busy_step_never_times_out.md), [same_answer_is_refused](bugs/same_answer_is_refused.md) and [command_counts_twice_after_end](bugs/command_counts_twice_after_end.md). Two older bugs: [no_after_a_later_error_is_taken_for_yes](bugs/no_after_a_later_error_is_taken_for_yes.md) and [stall_times_out_error_handler](bugs/stall_times_out_error_handler.md) |
| SQL, commands and splits, on `e862c4e8` | Imports whose first copy trickled or was held for up to 760 s. Four minutes of keyed writes, restores, imports and forks among kills and pauses, also in a mixed fleet. 36 jobs on four owners, and 55 splits of two to five nodes | No write was lost, no reply or state was wrong, and `verify` passed | Four regressions: [job_mended_key_hides_orphans](bugs/job_mended_key_hides_orphans.md), [short_pause_locks_out_pair](bugs/short_pause_locks_out_pair.md), [sound_dump_with_vectors_refused](bugs/sound_dump_with_vectors_refused.md) and [spare_import_refuses_live_database](bugs/spare_import_refuses_live_database.md). One older bug: [import_starves_its_own_probe](bugs/import_starves_its_own_probe.md) |
| forks and backups, on `afd1e89d` | Random forks, deletions, imports, restores and backups through four generations of restored fleets, also mixed with three earlier releases and on a lossy bucket. Garbage, times, memory, and an outage of a backup's store | All of these. After 16 names had been used again, a backup on the `harsh` bucket took 71 s, where `0629eded` takes 29 | Two regressions: [backup_withholds_sound_source](bugs/backup_withholds_sound_source.md) and, in part, [first_forks_queue_on_marker](bugs/first_forks_queue_on_marker.md). One older bug: [old_loan_defeats_backup_order](bugs/old_loan_defeats_backup_order.md) |
| the savers' last fixes, on `9a5d7e46` | 126 random cases in each language, against `0629eded` and begun under `f8073616`. 404 runs with 848 deaths of workers, edits, late copies and a killed node. 243 more random runs in Python, and 400 in JavaScript. Not run: asynchronous Python under kills, timeouts, prunes, pauses and partitions | No thread was stuck. Three runs ended in `InvalidUpdateError`, from the tester's own graphs | Two regressions: [edit_then_answer_by_id_doubles_update](bugs/edit_then_answer_by_id_doubles_update.md) and [edit_doubles_message_with_no_id](bugs/edit_doubles_message_with_no_id.md). Two older bugs: [answer_after_kill_gets_old_results](bugs/answer_after_kill_gets_old_results.md) and [retry_shifts_task_results](bugs/retry_shifts_task_results.md) |

The tester who prepared the closing check of a recorded history found [deleted_repeat_waits_20_s](bugs/deleted_repeat_waits_20_s.md) on `afd1e89d`.

## The closing check, on `58d5e55e`

A tester who had written none of the fixes ran five nodes for 270 s three times, on new seeds, with every kind of request. Its own checker caught all seven doctorings of each record, a second checker found each history linearizable, and `verify` passed.

| kind of fault | operations | faults | longest wait, s | violations |
|---|---|---|---|---|
| kills, wiped disks and drains | 16,701 | 32 | 25.7, which is deleted_repeat_waits_20_s | none |
| pauses and cuts | 9,219 | 14 | 29.6, during a freeze | 4 |
| the bucket's, and a node that stutters | 13,570 | 17 | 51.1 | none |

No commit was lost or applied twice, and no read was stale. The waits were measured and not judged. Two things were not isolated:

- The four violations are repeats of a `COMMIT` that had got `TRANSACTION_LOST`. Each got the same body with a later `Roost-Txid`, where D115 promises the first copy's.
- Eleven requests over HTTP/2 through the stuttering node timed out. The tester suspects its own client.

It then backed up four nodes twice, under 69,112 writes, 91 forks and 84 deletions, with databases of 1 to 50 MB and one at 520 writes a second. The backups took 36 and 42 s.
Fleets that were started on them matched the clients' record in all 81 databases and 85 absent names, and `verify` passed. The second backup counted 46 databases where it held 45.

The check did not reach leases' timing, stopped clocks, the expiry of keys, client libraries, upgrades, damage, garbage, overload, most promises of security, or backups under faults.

`peak-kill` at full size, on `0629eded` and beside builds and other tests, collapsed in its warm-up: 667,226 requests were answered in 372 s, and the bucket's process was seconds late. It was stopped before its check, so it has no verdict.

## Verdicts on changed tests

A reviewer who had written none of them read the changes to tests, checkers and CI's scripts from `76f49bab` to `9d4efd87`. Nothing was run.

- **Weaker:** none. No fault test's limit, timing or seed changed, but for one new expected failure in `memory.rs`, which went from one seed to eight.
- **Stricter:** the simulator's check of keys under `clocks/`, the oracle of streams, `losses.rs`, `window.rs`, `cpu.rs`, `overload.rs`, `partitions.rs`, `test_refills.py`, the test of a step's timeout, and four scripts of jobs, dumps and Azure.
- **A changed workload:** the scenario of a budget for one zone, in `headroom.rs`, now creates its databases before its load, since a creation takes one more read. It injects no fault, and its budget and assertion are the same.
- **Risks:** `many_threads_outgrow_node.py` is expected to fail, but does so by chance, in 13 runs of 13. `forks_by_time_queue.py` must end within 5 s by the wall clock. The Rust tests that judge by the wall clock now run at a lower priority than the release build beside them. A shallow clone now skips `second_restore_revives_revoked.py`.
- **Stored with no new version:** the field `roost_defaults` in LangGraph.js's checkpoints, new kinds of pending write in both savers, an epoch in a backup's `serial`, and the lender's marker. The reviewer saw no harm in them, but no test has an earlier saver read the first two.
- **Changed with an undone fix:** the tests of a stalled step's timeout and of a sealed node's takeover are expected failures again, as are the import's checks in `swallowed_reply_hangs_command.py`.
- **Not reviewed:** `the_copy_of_a_renamed_database_stays_until_its_new_name_can_be_read_or_is_deleted` had asserted a bug, and now expects an unrelated deletion to be carried over.

## Leads that nobody followed

"Read" marks one that was only seen in the code. What is in [the known issues](../docs/known-issues.md) is not repeated.

### Nodes

- Once, under a quota, the third owner of 200 replies of 1 MB passed the 256 MiB behind key tables, and wrote layers with none. A successor of 512 MiB then refused all writes for the 42 s that were tried.
- In a mixed fleet with no quota, writes got 429 for up to 136 s beside 25 MB of replies. That is [smaller_successor](bugs/smaller_successor.md) or [restore_undoes_key_tables](bugs/restore_undoes_key_tables.md).
- In a fleet that its load had overloaded, requests with attempts of 3 s waited 20 to 38 s after a kill or a stall, and calm clients at most 7 s. [recovery_needs_cpu](bugs/recovery_needs_cpu.md) is presumed.
- Through a node that was cut off from the bucket, one attempt at a restore or an export by `txid` took 21 to 27 s.
- With 30 to 42 MB of replies that a node of 2 GB wrote, a node of 256 MB answers 429 to a second and a third restore, which `0629eded` made. That is within [replies_refuse_restore](bugs/replies_refuse_restore.md).

### Imports, backups and jobs

- An import drops a user's own table that is named `libsql_vector_meta_shadow`.
- Two dumps that are joined import with exit code 0, though the first ends in `ROLLBACK; -- due to errors`.
- A job whose script ends in an unclosed comment fails with "a transaction was left open".
- A backup under load once counted 33 databases among 32 names.
- A backup that is killed across `roost upgrade` restores as format 3, with records of format 4. It served rightly, but no older node was tried on it.
- A job's rebuild that drops the unique index behind an empty child's key passed on `e862c4e8`, and left the key malformed. Read: orphans that a job mends offset those that it makes.
- Read: two fleets that are restored from two backups of one original get the same epochs and txids.

### Savers

None has a script. The first five are of Python, where injected failures of saves stood in for deaths.

- After a death between the save of a task's question and that of its node's, `get_state` shows one question, and a plain answer raises "multiple pending interrupts".
[One row for a Command](one-row-for-a-command.md#the-leads) says what became of these.

- After a death between the save of an update and that of its plain answer, and then `invoke(None)`, the same `Command` counts twice. This was seen three times.
- With no fault, a subgraph that asks in a retried attempt drops the plain answer and asks again. LangGraph's own saver takes it.
- A plain answer to an edited subgraph that stops at a breakpoint went to a later question, which had not been shown.
- After a replay at the head, `invoke` left out a finished neighbour's write that `get_state` had. It was not compared with LangGraph's own saver.
- In JavaScript, a default of about 1 MB made ten turns take 3.6 s in place of 0.5, where LangGraph's own saver takes 2.6. A default that is a shared `Set`, or has a getter, is frozen at the first turn.
- After an edit, a node that validates its answer in a loop asks once more.
- Read: a summed update of over 15 MiB would fail every late `Command` of its thread.
- Read: in JavaScript, two late `Command`s that edit different messages to the same text pass for one.
- The update of a `Command` that is refused with `ANSWER_IN_USE` runs with the old answer. Read: a refused map of answers still saves its other answers.

[The earlier leads](testers-after-76f49bab.md#leads-that-nobody-followed) stand too, but for those that now have a row in the round's table.

### What no tester ran

- **Nodes:** a limit on memory that the kernel enforces, since the machine's control groups were not the tester's to change. Floods over HTTP/2, shedding, and fleets of over seven nodes.
- **Clients:** parallel tools that each interrupt, compaction, cuts of the network, Rust's and npm's `libsql`, Drizzle, SQLAlchemy, and saves of over 16 MiB. The savers' fixes met no partition.
- **Operations:** `npx roost` and a release's folder, a killed conversion in `roost dev`, `--to-endpoint`, `sqlite-vec` tables, Azure and Google.
- **The fixes:** an export's spare copy, `08a7fd3a`, `388a5c50`, `9a5d7e46`'s backups and forks, an unreadable `-wal`, and Python's import.
