# A round of correctness

The work after `f8073616` added no features. It began with the bugs that independent testers had shown on that commit, and with those that were known already. Other testers went on looking while those were fixed.

Of the 399 bugs here, 279 are fixed, 78 fixed in part and 42 open. Earlier bugs that nobody worked on are only in [the known issues](../docs/known-issues.md), which also say what is left of these.

Fixes changed the words of seven [promises](../tests/promises/PROMISES.md) in a way that gives something up, and [the changelog](../CHANGELOG.md) has each. They are not counted as broken.

| promise | what was given up | for |
|---|---|---|
| N6 | Only a quick read passes over others' commits. A default one waits for the bucket. | [stale_read_after_hidden_pause](bugs/stale_read_after_hidden_pause.md) |
| N21 | A keyless write that changes nothing waits for the bucket. | [unchanged_write_trusts_clock](bugs/unchanged_write_trusts_clock.md) |
| N28 | An import no longer ends an unused `foreign_keys = OFF`. | [restore_forgets_off](bugs/restore_forgets_off.md) |
| N33 | A lone `BEGIN` on a socket that ignores pings fails after 10 s, where it succeeded after 500 ms. | [slow_pong_tells_another_task](bugs/slow_pong_tells_another_task.md) |
| N68 | The LangGraph.js saver wraps methods of LangGraph's, where it patched nothing. | [js_commonjs_has_no_gate](bugs/js_commonjs_has_no_gate.md) |
| N81 | A restored fleet's epochs need 64 bits. | [restored_epoch_is_lower](bugs/restored_epoch_is_lower.md) |
| D80 | A missing or malformed file of keys no longer leaves the keys as they were. | [bad_keys_file_keeps_old_keys](bugs/bad_keys_file_keeps_old_keys.md) |

These are the bugs:

| bug | kind | found by | when, in the round | state |
|---|---|---|---|---|
| [backup_overwrites_sound_layer](bugs/backup_overwrites_sound_layer.md) | lost data | an independent tester | at its start | fixed |
| [backup_keeps_other_timeline](bugs/backup_keeps_other_timeline.md) | lost data | an independent tester | at its start | fixed |
| [new_secret_hides_databases](bugs/new_secret_hides_databases.md) | wrong answer | an independent tester | at its start | fixed |
| [azure_dot_deletes_another](bugs/azure_dot_deletes_another.md) | lost data | an independent tester | at its start | fixed |
| [azure_dot_not_backed_up](bugs/azure_dot_not_backed_up.md) | lost data | an independent tester | at its start | fixed |
| [job_commits_cut_script](bugs/job_commits_cut_script.md) | lost data | an independent tester | at its start | fixed |
| [misplaced_txid_ignored](bugs/misplaced_txid_ignored.md) | lost data | an independent tester | at its start | fixed |
| [open_transaction_called_done](bugs/open_transaction_called_done.md) | lost data | an independent tester | at its start | fixed |
| [time_after_upgrade](bugs/time_after_upgrade.md) | wrong answer | an independent tester | at its start | fixed |
| [repair_from_backup_cuts_history](bugs/repair_from_backup_cuts_history.md) | lost history | an independent tester | at its start | fixed |
| [import_over_damage_drops_history](bugs/import_over_damage_drops_history.md) | lost history | an independent tester | at its start | fixed |
| [damaged_fleet_hides_backup](bugs/damaged_fleet_hides_backup.md) | wrong answer | an independent tester | at its start | fixed |
| [restored_epoch_starts_again](bugs/restored_epoch_starts_again.md) | wrong answer | an independent tester | at its start | fixed |
| [repaired_state_has_no_time](bugs/repaired_state_has_no_time.md) | wrong answer | an independent tester | at its start | fixed |
| [commit_again_no_reply](bugs/commit_again_no_reply.md) | wrong answer | an independent tester | at its start | fixed in part |
| [strict_describe_ignored](bugs/strict_describe_ignored.md) | broken promise | an independent tester | at its start | fixed |
| [job_failed_but_applied](bugs/job_failed_but_applied.md) | wrong answer | an independent tester | at its start | fixed |
| [restored_quota_counts_ghosts](bugs/restored_quota_counts_ghosts.md) | broken promise | an independent tester | at its start | fixed |
| [dev_cannot_open_format_1](bugs/dev_cannot_open_format_1.md) | broken promise | an independent tester | at its start | fixed |
| [txid_newer_than_reply](bugs/txid_newer_than_reply.md) | wrong answer | an independent tester | at its start | fixed |
| [js_commonjs_has_no_gate](bugs/js_commonjs_has_no_gate.md) | wrong answer | an independent tester | at its start | fixed |
| [overtaken_subgraph_takes_approval](bugs/overtaken_subgraph_takes_approval.md) | lost data | an independent tester | at its start | fixed |
| [js_bytes_edit_lost](bugs/js_bytes_edit_lost.md) | lost data | an independent tester | at its start | fixed |
| [timeout_drops_approval](bugs/timeout_drops_approval.md) | lost data | an independent tester | at its start | fixed |
| [js_stall_multiplies_node](bugs/js_stall_multiplies_node.md) | wrong answer | an independent tester | at its start | fixed |
| [subgraph_revives_deleted_thread](bugs/subgraph_revives_deleted_thread.md) | wrong answer | an independent tester | at its start | fixed |
| [overtaken_tasks_go_on](bugs/overtaken_tasks_go_on.md) | broken promise (N66) | an independent tester | at its start | fixed |
| [js_bulk_update_hides_run](bugs/js_bulk_update_hides_run.md) | lost data | an independent tester | at its start | fixed |
| [js_restore_in_run](bugs/js_restore_in_run.md) | lost data | an independent tester | at its start | fixed |
| [restore_in_run_cuts_delta](bugs/restore_in_run_cuts_delta.md) | lost data | an independent tester | at its start | fixed |
| [js_answer_by_id_lost](bugs/js_answer_by_id_lost.md) | broken promise (N68) | an independent tester | at its start | fixed |
| [js_slow_clock_branch_hidden](bugs/js_slow_clock_branch_hidden.md) | wrong answer | an independent tester | at its start | fixed |
| [js_command_rewrites_past](bugs/js_command_rewrites_past.md) | wrong answer | an independent tester | at its start | fixed |
| [js_failure_spreads_to_threads](bugs/js_failure_spreads_to_threads.md) | wrong answer | an independent tester | at its start | fixed |
| [js_queued_subgraph_conflict](bugs/js_queued_subgraph_conflict.md) | wrong answer | an independent tester | at its start | fixed |
| [js_parallel_subgraphs_conflict](bugs/js_parallel_subgraphs_conflict.md) | broken promise (N69) | an independent tester | at its start | fixed |
| [sixteenth_message_wedges_thread](bugs/sixteenth_message_wedges_thread.md) | broken promise (D92) | an independent tester | at its start | fixed |
| [async_client_takes_all_descriptors](bugs/async_client_takes_all_descriptors.md) | broken promise (N61) | an independent tester | at its start | fixed |
| [paged_read_never_fits](bugs/paged_read_never_fits.md) | broken promise (D92) | an independent tester | at its start | fixed |
| [bytearray_fails_run](bugs/bytearray_fails_run.md) | broken promise (D92) | an independent tester | at its start | fixed |
| [alter_real_column](bugs/alter_real_column.md) | wrong answer | an independent tester | at its start | fixed |
| [top_k_outer_join](bugs/top_k_outer_join.md) | wrong answer | an independent tester | at its start | fixed |
| [vec_dump_shifts_vectors](bugs/vec_dump_shifts_vectors.md) | wrong answer | an independent tester | at its start | fixed |
| [rename_after_off_orphans](bugs/rename_after_off_orphans.md) | wrong answer | an independent tester | at its start | fixed |
| [job_ignores_foreign_keys_off](bugs/job_ignores_foreign_keys_off.md) | wrong answer | an independent tester | at its start | fixed |
| [refused_write_lifts_off](bugs/refused_write_lifts_off.md) | lost data | an independent tester | at its start | fixed |
| [repeated_on_applies](bugs/repeated_on_applies.md) | lost data | an independent tester | at its start | fixed |
| [restore_forgets_off](bugs/restore_forgets_off.md) | lost data | an independent tester | at its start | fixed |
| [dry_run_blocks_cascades](bugs/dry_run_blocks_cascades.md) | broken promise | an independent tester | at its start | fixed |
| [alter_leaves_search_stale](bugs/alter_leaves_search_stale.md) | wrong answer | an independent tester | at its start | fixed |
| [alter_breaks_vector_index](bugs/alter_breaks_vector_index.md) | broken promise | an independent tester | at its start | fixed |
| [alter_refuses_qualified_check](bugs/alter_refuses_qualified_check.md) | broken promise | an independent tester | at its start | fixed |
| [drop_keeps_violations](bugs/drop_keeps_violations.md) | wrong error | an independent tester | at its start | fixed |
| [libsql_function_edges](bugs/libsql_function_edges.md) | wrong answer | an independent tester | at its start | fixed |
| [regexp_splits_character](bugs/regexp_splits_character.md) | wrong answer | an independent tester | at its start | fixed |
| [long_listing_stops_deletions](bugs/long_listing_stops_deletions.md) | hang | an independent tester | at its start | fixed |
| [admin_key_shared_with_agent](bugs/admin_key_shared_with_agent.md) | wrong answer | an independent tester | at its start | fixed in part |
| [saved_keys_file_drops_keys](bugs/saved_keys_file_drops_keys.md) | other broken promise | an independent tester | at its start | fixed |
| [backup_voids_quarantine](bugs/backup_voids_quarantine.md) | other broken promise | an independent tester | at its start | fixed |
| [google_rule_passes_doctor](bugs/google_rule_passes_doctor.md) | other broken promise | an independent tester | at its start | fixed |
| [exports_keep_history](bugs/exports_keep_history.md) | broken promise | an independent tester | at its start | fixed |
| [hot_database_starved](bugs/hot_database_starved.md) | hang | an independent tester | at its start | fixed |
| [backlog_jams_hot_database](bugs/backlog_jams_hot_database.md) | hang | an independent tester | at its start | fixed |
| [sweep_outgrows_node](bugs/sweep_outgrows_node.md) | other | an independent tester | at its start | fixed |
| [replay_outgrows_node](bugs/replay_outgrows_node.md) | other | an independent tester | at its start | fixed |
| [expired_token_is_kept](bugs/expired_token_is_kept.md) | other broken promise | an independent tester | at its start | fixed |
| [copied_address_says_ready](bugs/copied_address_says_ready.md) | other broken promise | an independent tester | at its start | fixed |
| [small_transfer_hangs](bugs/small_transfer_hangs.md) | hang | an independent tester | at its start | fixed |
| [joined_retry_hangs](bugs/joined_retry_hangs.md) | hang | an independent tester | at its start | fixed |
| [socket_commit_unread](bugs/socket_commit_unread.md) | hang | an independent tester | at its start | fixed |
| [keyed_write_dropped_unclosed](bugs/keyed_write_dropped_unclosed.md) | other broken promise | an independent tester | at its start | fixed |
| [long_wait_is_cut](bugs/long_wait_is_cut.md) | other broken promise | an independent tester | at its start | fixed |
| [wait_ends_in_failover](bugs/wait_ends_in_failover.md) | other broken promise | an independent tester | at its start | fixed |
| [listing_outlasts_20_s](bugs/listing_outlasts_20_s.md) | other broken promise | an independent tester | at its start | fixed |
| [ready_while_draining](bugs/ready_while_draining.md) | other broken promise | an independent tester | at its start | fixed |
| [lost_data_folder_stops_transfers](bugs/lost_data_folder_stops_transfers.md) | other broken promise | an independent tester | at its start | fixed |
| [full_disk_stops_exports](bugs/full_disk_stops_exports.md) | other broken promise | an independent tester | at its start | fixed |
| [short_lease_flaps_ready](bugs/short_lease_flaps_ready.md) | other broken promise | an independent tester | at its start | fixed |
| [paced_backup_gives_up](bugs/paced_backup_gives_up.md) | broken promise | an independent tester | at its start | fixed |
| [large_repeat_never_answered](bugs/large_repeat_never_answered.md) | hang | an independent tester | at its start | fixed |
| [console_acts_on_another](bugs/console_acts_on_another.md) | lost data | an independent tester | at its start | fixed |
| [console_applies_twice](bugs/console_applies_twice.md) | wrong answer | an independent tester | at its start | fixed |
| [console_hides_what_was_saved](bugs/console_hides_what_was_saved.md) | wrong answer | an independent tester | at its start | fixed |
| [console_drops_outcome](bugs/console_drops_outcome.md) | wrong answer | an independent tester | at its start | fixed |
| [console_time_names_earlier](bugs/console_time_names_earlier.md) | wrong answer | an independent tester | at its start | fixed |
| [console_alters_values](bugs/console_alters_values.md) | wrong answer | an independent tester | at its start | fixed |
| [console_small_faults](bugs/console_small_faults.md) | wrong answer | an independent tester | at its start | fixed |
| [foreign_keys_off](bugs/foreign_keys_off.md) | lost data | the review of `b536d18` | earlier | fixed in part |
| [forgotten_state](bugs/forgotten_state.md) | lost data | the review of `d96828e8` | earlier | fixed |
| [slow_pong_tells_another_task](bugs/slow_pong_tells_another_task.md) | lost data | the review of `f8073616` | earlier | fixed |
| [refill_from_another_task](bugs/refill_from_another_task.md) | lost data | an attack on keys, tokens and clients | earlier | fixed in part |
| [unsafe_store_passes_doctor](bugs/unsafe_store_passes_doctor.md) | lost data | the review of `f8073616`, among the limits that the manual admitted | earlier | fixed in part |
| [shortest_retention_wins](bugs/shortest_retention_wins.md) | lost data | a review of the limits that the manual admitted | earlier | fixed in part |
| [stock_python_drops_errors](bugs/stock_python_drops_errors.md) | lost data | the review of `f8073616` | earlier | fixed in part |
| [import_without_its_wal](bugs/import_without_its_wal.md) | lost data (the source file keeps it) | a reader of the documents | earlier | fixed |
| [cold_start_violations_unread](bugs/cold_start_violations_unread.md) | a possible loss, of which none was found | a review of the journal | earlier | fixed |
| [stale_read_after_hidden_pause](bugs/stale_read_after_hidden_pause.md) | wrong answer | a reader of the code | earlier | fixed |
| [look_does_not_settle_a_504](bugs/look_does_not_settle_a_504.md) | wrong answer | a reader of the code | earlier | fixed in part |
| [js_agent_acts_on_unsaved_result](bugs/js_agent_acts_on_unsaved_result.md) | lost data | a reader of the code | earlier | fixed |
| [tool_runs_twice](bugs/tool_runs_twice.md) | wrong answer | the developer of the waits | earlier | open |
| [job_recreates_or_skips](bugs/job_recreates_or_skips.md) | wrong answer | a reader of the code | earlier | fixed |
| [time_is_inexact](bugs/time_is_inexact.md) | wrong answer | a reader of the code | earlier | fixed in part |
| [history_names_an_expired_state](bugs/history_names_an_expired_state.md) | wrong answer | a reader of the code | earlier | fixed |
| [txid_wrong_in_a_deploy](bugs/txid_wrong_in_a_deploy.md) | wrong answer | a reader of the code | earlier | fixed in part |
| [recount_called_unexecuted](bugs/recount_called_unexecuted.md) | wrong answer | a reader of the code | earlier | fixed |
| [bucket_reader_becomes_a_node](bugs/bucket_reader_becomes_a_node.md) | security | a review of the limits that the manual admitted | earlier | fixed in part |
| [one_keyless_node_opens_the_fleet](bugs/one_keyless_node_opens_the_fleet.md) | security | a review of the limits that the manual admitted | earlier | fixed in part |
| [backup_revives_revoked_tokens](bugs/backup_revives_revoked_tokens.md) | security | a review of the limits that the manual admitted | earlier | fixed in part |
| [bad_keys_file_keeps_old_keys](bugs/bad_keys_file_keeps_old_keys.md) | security | a review of the limits that the manual admitted | earlier | fixed |
| [fork_guest_reads_deleted_words](bugs/fork_guest_reads_deleted_words.md) | leak | a review of the limits that the manual admitted | earlier | fixed in part |
| [deleted_data_lingers](bugs/deleted_data_lingers.md) | leak | a review of the limits that the manual admitted | earlier | fixed in part |
| [retry_collapse](bugs/retry_collapse.md) | broken promise ("An overload ends when its work is done", and through it P5) | a run of the lab's fault tests | earlier | fixed in part |
| [large_fleet_collapses](bugs/large_fleet_collapses.md) | hang (P5, D70) | a run of the lab | earlier | open |
| [long_fork_given_up](bugs/long_fork_given_up.md) | hang | a tester of the operator's tools | earlier | fixed in part |
| [sqlite_crash_ends_nodes](bugs/sqlite_crash_ends_nodes.md) | crash | someone who worked on Roost; it is not recorded who | earlier | open |
| [quarantine_trap](bugs/quarantine_trap.md) | broken promise (P6) | the review of `b536d18` | earlier | fixed in part |
| [slow_bucket_is_down](bugs/slow_bucket_is_down.md) | broken promise (D54) | someone who worked on Roost; it is not recorded who | earlier | open |
| [stuck_ports](bugs/stuck_ports.md) | hang | someone who worked on Roost; it is not recorded who | earlier | fixed in part |
| [uncounted_sql_holds_a_thread](bugs/uncounted_sql_holds_a_thread.md) | broken promise (D29) | someone who worked on Roost; it is not recorded who | earlier | open |
| [export_from_bucket_gives_up](bugs/export_from_bucket_gives_up.md) | other broken promise | the checker of history | earlier | fixed |
| [unexplained_stalls](bugs/unexplained_stalls.md) | hang | someone who worked on Roost; it is not recorded who | earlier | open |
| [cold_start_late](bugs/cold_start_late.md) | broken promise (P5) | someone who worked on Roost; it is not recorded who | earlier | open |
| [failover_on_a_troubled_bucket](bugs/failover_on_a_troubled_bucket.md) | broken promise (P5) | measuring the fix of lost_replies_excuse_an_owner | earlier | fixed in part |
| [recovery_needs_cpu](bugs/recovery_needs_cpu.md) | broken promise (P5) | the lab's workloads | earlier | open |
| [overload_all](bugs/overload_all.md) | broken promise ("An overload ends when its work is done") | the review of `b536d18` | earlier | fixed in part |
| [smaller_successor](bugs/smaller_successor.md) | broken promise | a tester of the core | earlier | fixed in part |
| [borrowers_fill_memory](bugs/borrowers_fill_memory.md) | refusal | `garbage_merges.py`, when format 4 became the default | earlier | fixed |
| [hot_key_waited_26_s](bugs/hot_key_waited_26_s.md) | broken promise (P5, D50) | someone who worked on Roost; it is not recorded who | earlier | open |
| [failover_needs_bandwidth](bugs/failover_needs_bandwidth.md) | broken promise (P5) | someone who worked on Roost; it is not recorded who | earlier | open |
| [silent_fleet_replaced_late](bugs/silent_fleet_replaced_late.md) | broken promise | a tester of the core | earlier | fixed in part |
| [too_many_small](bugs/too_many_small.md) | hang | the review of `b536d18` | earlier | fixed in part |
| [mildly_sick_node_stays](bugs/mildly_sick_node_stays.md) | broken promise (D48) | someone who worked on Roost; it is not recorded who | earlier | open |
| [small_disk_leaves_unanswered](bugs/small_disk_leaves_unanswered.md) | broken promise (D1, D30) | someone who worked on Roost; it is not recorded who | earlier | open |
| [suspected_connections](bugs/suspected_connections.md) | one tenant harms another | someone who worked on Roost; it is not recorded who | earlier | fixed in part |
| [waiting_bodies_fill_the_window](bugs/waiting_bodies_fill_the_window.md) | broken promise (P6) | someone who worked on Roost; it is not recorded who | earlier | fixed in part |
| [rebalance_into_a_queue](bugs/rebalance_into_a_queue.md) | one tenant harms another | one run of `hot-range`, in ranges-of-keys | earlier | fixed in part |
| [unshared_resources](bugs/unshared_resources.md) | one tenant harms another | someone who worked on Roost; it is not recorded who | earlier | open |
| [flood_refuses_the_innocent](bugs/flood_refuses_the_innocent.md) | broken promise (D70) | a review of the shedding | earlier | open |
| [history_begins_late](bugs/history_begins_late.md) | refusal | `tests/promises/past.py --seed 205 --older` | earlier | fixed |
| [one_slow_begin_marks_all](bugs/one_slow_begin_marks_all.md) | false refusal (D12) | the check of the promises | earlier | fixed |
| [binding_takes_the_turn](bugs/binding_takes_the_turn.md) | broken promise (D3, D16) | a tester of SQL | earlier | fixed in part |
| [long_list_erases_index](bugs/long_list_erases_index.md) | lost data, wrong answer | a tester of SQL | earlier | fixed in part |
| [stock_clients_are_refused](bugs/stock_clients_are_refused.md) | other broken promise | the review of `f8073616` | earlier | open |
| [content_taken_for_inner](bugs/content_taken_for_inner.md) | broken promise (SQL runs as in stock SQLite) | a tester of SQL and streams | earlier | fixed |
| [returned_pages_stay](bugs/returned_pages_stay.md) | broken promise | the check of the promises | earlier | fixed in part |
| [replies_escape_quota](bugs/replies_escape_quota.md) | broken promise | the review of `b536d18` | earlier | fixed in part |
| [salvage_left_in_doubt](bugs/salvage_left_in_doubt.md) | a test that failed with one draw of the simulator's dice |  | earlier | fixed |
| [sound_node_is_sealed](bugs/sound_node_is_sealed.md) | broken promise (D47) | someone who worked on Roost; it is not recorded who | earlier | open |
| [cold_pages_hold_the_turn](bugs/cold_pages_hold_the_turn.md) | hang | the review of `b536d18` | earlier | fixed in part |
| [backup_refused](bugs/backup_refused.md) | wrong answer | the review of `b536d18` | earlier | fixed in part |
| [garbage_outlasts_its_times](bugs/garbage_outlasts_its_times.md) | broken promise (D60) | someone who worked on Roost; it is not recorded who | earlier | open |
| [format_2_is_weaker](bugs/format_2_is_weaker.md) | broken promise (P5, N38) | someone who worked on Roost; it is not recorded who | earlier | open |
| [upgrade_misses_a_frozen_node](bugs/upgrade_misses_a_frozen_node.md) | broken promise (N83, N84) | someone who worked on Roost; it is not recorded who | earlier | open |
| [status_says_yes_too_readily](bugs/status_says_yes_too_readily.md) | broken promise (N87) | someone who worked on Roost; it is not recorded who | earlier | open |
| [marks_missed](bugs/marks_missed.md) | a missed mark of speed | someone who worked on Roost; it is not recorded who | earlier | open |
| [log_is_not_by_epoch](bugs/log_is_not_by_epoch.md) | a departure from the requirements | someone who worked on Roost; it is not recorded who | earlier | open |
| [expired_database](bugs/expired_database.md) | lost data | the review of `b536d18` | earlier | fixed in part |
| [older_record_is_served](bugs/older_record_is_served.md) | lost data | the review of `f8073616`, among the limits that the manual admitted | earlier | fixed in part |
| [expired_seal_lets_owner_back](bugs/expired_seal_lets_owner_back.md) | lost data | the review of `f8073616`, among the limits that the manual admitted | earlier | fixed in part |
| [unlisted_owner](bugs/unlisted_owner.md) | lost data | an attack on the fix of damaged_cannot_be_deleted | earlier | fixed in part |
| [denied_record_looks_unused](bugs/denied_record_looks_unused.md) | wrong answer | the review of `b536d18` | earlier | fixed in part |
| [older_policy_put_back](bugs/older_policy_put_back.md) | security | an attack on the fix of older_policy_undoes_edit | earlier | fixed in part |
| [lost_record_takes_the_key](bugs/lost_record_takes_the_key.md) | broken promise | the review of `f8073616`, among the limits that the manual admitted | earlier | open |
| [admin_repeat_refused_in_deploy](bugs/admin_repeat_refused_in_deploy.md) | wrong answer | an independent tester | during it | fixed |
| [backup_called_unexecuted](bugs/backup_called_unexecuted.md) | wrong answer | an independent tester | during it | fixed |
| [backup_hangs_on_full_vault](bugs/backup_hangs_on_full_vault.md) | hang | an independent tester | during it | fixed |
| [check_all_spreads_damage](bugs/check_all_spreads_damage.md) | lost data | an independent tester | during it | fixed |
| [clock_step_ends_keys_lost](bugs/clock_step_ends_keys_lost.md) | wrong answer | an independent tester | during it | fixed |
| [compaction_revives_removed_turns](bugs/compaction_revives_removed_turns.md) | lost data (an acknowledged removal) | an independent tester | during it | fixed |
| [copied_thread_takes_no_turn](bugs/copied_thread_takes_no_turn.md) | wrong answer | an independent tester | during it | fixed |
| [crowd_refuses_commit](bugs/crowd_refuses_commit.md) | hang | an independent tester | during it | fixed in part |
| [damage_called_too_busy](bugs/damage_called_too_busy.md) | wrong answer | an independent tester | during it | fixed |
| [drop_hides_violation](bugs/drop_hides_violation.md) | wrong answer | an independent tester | during it | fixed |
| [dump_shifts_viewed_rows](bugs/dump_shifts_viewed_rows.md) | wrong answer | an independent tester | during it | fixed in part |
| [ended_off_blocks_cascades](bugs/ended_off_blocks_cascades.md) | other broken promise | an independent tester | during it | fixed |
| [expired_items_hide_removal](bugs/expired_items_hide_removal.md) | wrong answer | an independent tester | during it | fixed |
| [failed_alter_hides_index](bugs/failed_alter_hides_index.md) | wrong answer | an independent tester | during it | fixed |
| [failed_run_starts_queued_nodes](bugs/failed_run_starts_queued_nodes.md) | wrong answer | an independent tester | during it | fixed |
| [fast_clock_drops_revocations](bugs/fast_clock_drops_revocations.md) | security | an independent tester | during it | fixed |
| [first_write_after_upgrade_has_no_before](bugs/first_write_after_upgrade_has_no_before.md) | wrong answer | an independent tester | during it | fixed |
| [fleet_set_over_lost_settings](bugs/fleet_set_over_lost_settings.md) | lost data, and security | an independent tester | during it | fixed |
| [handled_cert_error_denies_write](bugs/handled_cert_error_denies_write.md) | wrong answer | an independent tester | during it | fixed |
| [import_after_lost_segment_drops_states](bugs/import_after_lost_segment_drops_states.md) | lost data | an independent tester | during it | fixed |
| [job_applies_again](bugs/job_applies_again.md) | lost data | an independent tester | during it | fixed |
| [job_cannot_free_full_tenant](bugs/job_cannot_free_full_tenant.md) | needless refusal | an independent tester | during it | fixed |
| [job_drops_statement](bugs/job_drops_statement.md) | lost data | an independent tester | during it | fixed |
| [job_marks_for_temp_table](bugs/job_marks_for_temp_table.md) | wrong answer | an independent tester | during it | fixed |
| [job_refuses_drizzle_migration](bugs/job_refuses_drizzle_migration.md) | wrong error, lost data | an independent tester | during it | fixed |
| [job_vacuum_revives_deleted](bugs/job_vacuum_revives_deleted.md) | wrong answer | an independent tester | during it | fixed |
| [js_given_up_attempt_goes_on](bugs/js_given_up_attempt_goes_on.md) | wrong answer | an independent tester | during it | fixed |
| [js_import_cut_while_moving](bugs/js_import_cut_while_moving.md) | broken promise | an independent tester | during it | fixed |
| [js_streamed_config_joins_run](bugs/js_streamed_config_joins_run.md) | wrong answer | an independent tester | during it | fixed |
| [js_task_error_replaced](bugs/js_task_error_replaced.md) | wrong answer | an independent tester | during it | fixed |
| [labelled_keys_file_stops_node](bugs/labelled_keys_file_stops_node.md) | broken promise | an independent tester | during it | fixed |
| [limit_orphans_tool_output](bugs/limit_orphans_tool_output.md) | broken promise (D93) | an independent tester | during it | fixed |
| [limit_passes_for_whole_history](bugs/limit_passes_for_whole_history.md) | lost data | an independent tester | during it | fixed |
| [lost_registration_keeps_nodes_out](bugs/lost_registration_keeps_nodes_out.md) | hang | an independent tester | during it | fixed |
| [messages_stream_shows_unsaved](bugs/messages_stream_shows_unsaved.md) | wrong answer | an independent tester | during it | fixed |
| [moved_level_erases_index](bugs/moved_level_erases_index.md) | lost data, crash | an independent tester | during it | fixed |
| [negative_limit_hides_session](bugs/negative_limit_hides_session.md) | lost data | an independent tester | during it | fixed |
| [quota_forgets_prefix](bugs/quota_forgets_prefix.md) | wrong answer | an independent tester | during it | fixed |
| [read_behind_commit_is_stale](bugs/read_behind_commit_is_stale.md) | wrong answer | an independent tester | during it | fixed |
| [restarted_peer_confirms_nothing](bugs/restarted_peer_confirms_nothing.md) | wrong answer | an independent tester | during it | fixed |
| [settings_from_backup_lock_out](bugs/settings_from_backup_lock_out.md) | broken promise | an independent tester | during it | fixed |
| [shell_drops_write_to_view](bugs/shell_drops_write_to_view.md) | wrong answer | an independent tester | during it | fixed |
| [shell_fails_open_read](bugs/shell_fails_open_read.md) | wrong answer | an independent tester | during it | fixed |
| [shorter_retention_ignored](bugs/shorter_retention_ignored.md) | security | an independent tester | during it | fixed |
| [sleeper_claimed_without_history](bugs/sleeper_claimed_without_history.md) | lost history | an independent tester | during it | fixed |
| [slow_pipe_keeps_returns](bugs/slow_pipe_keeps_returns.md) | wrong answer | an independent tester | during it | fixed |
| [socket_pong_unread](bugs/socket_pong_unread.md) | hang | an independent tester | during it | fixed |
| [socket_writes_refuse_commit](bugs/socket_writes_refuse_commit.md) | hang | an independent tester | during it | fixed |
| [sprints_starve_commits](bugs/sprints_starve_commits.md) | hang | an independent tester | during it | fixed |
| [store_clock_sticks_in_stamps](bugs/store_clock_sticks_in_stamps.md) | wrong answer | an independent tester | during it | fixed in part |
| [subgraph_takes_answer_for_unshown_question](bugs/subgraph_takes_answer_for_unshown_question.md) | wrong answer | an independent tester | during it | fixed |
| [tls_refusal_crashes_async_call](bugs/tls_refusal_crashes_async_call.md) | crash | an independent tester | during it | fixed |
| [token_error_hides_write](bugs/token_error_hides_write.md) | wrong answer | an independent tester | during it | fixed |
| [unchanged_write_trusts_clock](bugs/unchanged_write_trusts_clock.md) | lost data | an independent tester | during it | fixed |
| [upgrade_of_restored_fleet_refuses_tokens](bugs/upgrade_of_restored_fleet_refuses_tokens.md) | broken promise | an independent tester | during it | fixed |
| [upgraded_node_expires_archives](bugs/upgraded_node_expires_archives.md) | lost data | an independent tester | during it | fixed |
| [anyio_cancel_leaves_save](bugs/anyio_cancel_leaves_save.md) | a broken promise | an independent tester | during it | fixed |
| [backup_loosens_its_settings](bugs/backup_loosens_its_settings.md) | security | an independent tester | during it | fixed |
| [cut_off_node_ignores_settings](bugs/cut_off_node_ignores_settings.md) | security | an independent tester | during it | fixed |
| [dump_refused_for_sound_ids](bugs/dump_refused_for_sound_ids.md) | a needless refusal | an independent tester | during it | fixed |
| [dump_shifts_rows_from_zero](bugs/dump_shifts_rows_from_zero.md) | wrong answer | an independent tester | during it | fixed |
| [dump_shifts_unchecked_search](bugs/dump_shifts_unchecked_search.md) | wrong answer | an independent tester | during it | fixed in part |
| [edit_revives_unsaved_question](bugs/edit_revives_unsaved_question.md) | wrong answer | an independent tester | during it | fixed |
| [edit_skips_remembering_subgraph](bugs/edit_skips_remembering_subgraph.md) | wrong answer | an independent tester | during it | fixed |
| [empty_commit_txid_newer_than_rows](bugs/empty_commit_txid_newer_than_rows.md) | wrong answer | an independent tester | during it | fixed |
| [encrypted_compaction_revives_cleared](bugs/encrypted_compaction_revives_cleared.md) | lost data (an acknowledged removal) | an independent tester | during it | fixed |
| [failed_command_blocks_cascades](bugs/failed_command_blocks_cascades.md) | lasting refusals | an independent tester | during it | fixed |
| [failed_script_splits_transaction](bugs/failed_script_splits_transaction.md) | lost data | an independent tester | during it | fixed |
| [fork_keeps_merged_words](bugs/fork_keeps_merged_words.md) | leak | an independent tester | during it | fixed in part |
| [fork_outgrows_its_source](bugs/fork_outgrows_its_source.md) | refusal, caused by the fix of fork_guest_reads_deleted_words | an independent tester | during it | fixed |
| [idle_node_refuses_search_fork](bugs/idle_node_refuses_search_fork.md) | refusal, caused by the fix of fork_guest_reads_deleted_words | an independent tester | during it | fixed in part |
| [job_commits_deferred_violation](bugs/job_commits_deferred_violation.md) | lost data | an independent tester | during it | fixed |
| [job_heeds_ignored_on](bugs/job_heeds_ignored_on.md) | lost data | an independent tester | during it | fixed |
| [job_lifts_restrict](bugs/job_lifts_restrict.md) | lost data | an independent tester | during it | fixed |
| [job_refuses_prisma_backfill](bugs/job_refuses_prisma_backfill.md) | a needless refusal | an independent tester | during it | fixed |
| [js_aborted_run_refuses_next_turn](bugs/js_aborted_run_refuses_next_turn.md) | a needless refusal | an independent tester | during it | fixed |
| [js_resent_update_counts_twice](bugs/js_resent_update_counts_twice.md) | wrong answer | an independent tester | during it | fixed |
| [js_second_update_not_saved](bugs/js_second_update_not_saved.md) | lost data | an independent tester | during it | fixed |
| [js_shared_signal_keeps_runs](bugs/js_shared_signal_keeps_runs.md) | other | an independent tester | during it | fixed |
| [older_node_locked_out](bugs/older_node_locked_out.md) | hang | an independent tester | during it | fixed |
| [older_repair_forgets_keys](bugs/older_repair_forgets_keys.md) | wrong answer | an independent tester | during it | fixed |
| [refused_deletion_erases_replies](bugs/refused_deletion_erases_replies.md) | wrong answer | an independent tester | during it | fixed |
| [repaired_record_called_older](bugs/repaired_record_called_older.md) | wrong answer | an independent tester | during it | fixed |
| [repeated_id_answers_next_question](bugs/repeated_id_answers_next_question.md) | wrong answer | an independent tester | during it | fixed |
| [restart_ends_upgrade_guard](bugs/restart_ends_upgrade_guard.md) | loss (history) | an independent tester | during it | fixed |
| [restore_never_fits](bugs/restore_never_fits.md) | broken promise (D113) | an independent tester | during it | fixed |
| [resumed_job_keeps_flags](bugs/resumed_job_keeps_flags.md) | wrong answer | an independent tester | during it | fixed |
| [returning_uses_up_off](bugs/returning_uses_up_off.md) | lost data | an independent tester | during it | fixed |
| [sealed_side_seals_the_survivor](bugs/sealed_side_seals_the_survivor.md) | hang (P5) | an independent tester | during it | fixed |
| [search_forks_refused](bugs/search_forks_refused.md) | refusal, caused by the fix of fork_guest_reads_deleted_words | an independent tester | during it | fixed in part |
| [set_retain_keeps_keyless_node](bugs/set_retain_keeps_keyless_node.md) | security | an independent tester | during it | fixed |
| [shared_subagent_loses_turn](bugs/shared_subagent_loses_turn.md) | lost data | an independent tester | during it | fixed |
| [sibling_overwrites_backup](bugs/sibling_overwrites_backup.md) | lost data | an independent tester | during it | fixed in part |
| [slow_clock_restore_revives_tokens](bugs/slow_clock_restore_revives_tokens.md) | security | an independent tester | during it | fixed |
| [subagent_outlives_timeout](bugs/subagent_outlives_timeout.md) | wrong answer | an independent tester | during it | fixed |
| [subagent_takes_no_for_yes](bugs/subagent_takes_no_for_yes.md) | wrong answer | an independent tester | during it | fixed |
| [timed_out_attempt_pays_in_cleanup](bugs/timed_out_attempt_pays_in_cleanup.md) | wrong answer | an independent tester | during it | fixed |
| [tool_starts_after_cancel](bugs/tool_starts_after_cancel.md) | wrong answer | an independent tester | during it | fixed in part |
| [unsaved_subgraph_takes_old_yes](bugs/unsaved_subgraph_takes_old_yes.md) | wrong answer | an independent tester | during it | fixed |
| [upgrade_step_ends_no_off](bugs/upgrade_step_ends_no_off.md) | wrong answer | an independent tester | during it | fixed |
| [azure_listing_drops_dots](bugs/azure_listing_drops_dots.md) | broken promise (D41) | someone who worked on Roost; it is not recorded who | during it | open |
| [bare_name_wins](bugs/bare_name_wins.md) | wrong error | the review of `f8073616` | during it | fixed |
| [chosen_durability_runs_ahead](bugs/chosen_durability_runs_ahead.md) | wrong answer | a review against the requirements | during it | fixed |
| [copied_checkpoints_conflict](bugs/copied_checkpoints_conflict.md) | broken promise (D92) | an independent tester | during it | fixed |
| [damage_hides_earlier_states](bugs/damage_hides_earlier_states.md) | broken promise | an independent tester | during it | fixed in part |
| [dead_heralds_delay_news](bugs/dead_heralds_delay_news.md) | a slow failover | the simulator, once other fixes had moved its draws | during it | fixed |
| [dump_shifts_search_rows](bugs/dump_shifts_search_rows.md) | wrong answer | the differential test of dumps | during it | fixed |
| [expired_span_called_lost](bugs/expired_span_called_lost.md) | false alarm | the simulator, with seed 41000093 and `--lasting` | during it | fixed |
| [fork_inherits_held_lock](bugs/fork_inherits_held_lock.md) | hang | a reader of the code | during it | fixed |
| [gave_up_then_peers_died](bugs/gave_up_then_peers_died.md) | other broken promise | an independent tester | during it | fixed in part |
| [history_lags_after_upgrade](bugs/history_lags_after_upgrade.md) | wrong answer | a reader of the code | during it | fixed |
| [ignored_on_lifts_off](bugs/ignored_on_lifts_off.md) | lost data | the author of the differential test of foreign keys | during it | fixed |
| [js_minifier_renames_errors](bugs/js_minifier_renames_errors.md) | broken promise | an independent tester | during it | fixed |
| [js_refused_update_applies](bugs/js_refused_update_applies.md) | wrong answer | an independent tester | during it | fixed |
| [js_second_update_wedges_thread](bugs/js_second_update_wedges_thread.md) | broken promise | a developer, trying the fix of js_second_update_not_saved | during it | fixed |
| [large_writes_hang_on_a_slow_bucket](bugs/large_writes_hang_on_a_slow_bucket.md) | broken promise (P5) | a review of the tests | during it | open |
| [nested_saves_count_in_timeout](bugs/nested_saves_count_in_timeout.md) | wrong answer | a tester of the savers' fixes | during it | fixed in part |
| [new_commits_wait_behind_retries](bugs/new_commits_wait_behind_retries.md) | broken promise (D70) | a review of the tests | during it | open |
| [orphan_subgraph_takes_approval](bugs/orphan_subgraph_takes_approval.md) | wrong answer | the developer of the stamp, by asking what it leaves | during it | fixed |
| [owner_asked_in_a_handover](bugs/owner_asked_in_a_handover.md) | weak test | a developer | during it | fixed |
| [pragma_value_misread](bugs/pragma_value_misread.md) | broken promise | the review of `f8073616` | during it | fixed |
| [prune_called_unexecuted](bugs/prune_called_unexecuted.md) | wrong answer | a reader of the code | during it | fixed |
| [refused_answer_is_kept](bugs/refused_answer_is_kept.md) | wrong answer | a developer, with a tester's random graphs | during it | fixed |
| [replay_exceeds_small_node](bugs/replay_exceeds_small_node.md) | other | trying other forms of replay_outgrows_node | during it | fixed in part |
| [restored_epoch_is_lower](bugs/restored_epoch_is_lower.md) | wrong answer | a reader of the code | during it | fixed in part |
| [rival_inserts](bugs/rival_inserts.md) | refusal | an independent tester | during it | fixed |
| [sealed_in_a_whole_bucket_fault](bugs/sealed_in_a_whole_bucket_fault.md) | needless failover | `roost-sim replay 52000118 --lasting` | during it | open |
| [subgraph_gives_previous_result](bugs/subgraph_gives_previous_result.md) | wrong answer | the author of the table of cases | during it | fixed |
| [three_nodes_all_cut](bugs/three_nodes_all_cut.md) | hang | an independent tester | during it | fixed in part |
| [transfer_steps_have_own_deadlines](bugs/transfer_steps_have_own_deadlines.md) | broken promise (D1) | someone who worked on Roost; it is not recorded who | during it | fixed |
| [unwell_again_and_again](bugs/unwell_again_and_again.md) | broken promise (P5) | a run of an earlier build on 24 machines | during it | fixed in part |
| [witnessed_overload_ends_late](bugs/witnessed_overload_ends_late.md) | a missed bound of a scenario | playing the simulator's `cpu.rs` with the default read again | during it | fixed |
| [wrong_key_pops_all](bugs/wrong_key_pops_all.md) | lost data | an independent tester, by reading | during it | fixed in part |
| [keys_lost_with_damage](bugs/keys_lost_with_damage.md) | wrong answer | someone who showed it in the simulator; it is not recorded who | earlier | fixed in part |
| [temp_lost_near_a_move](bugs/temp_lost_near_a_move.md) | broken promise (D50) | `tests/promises/check.py --seed 2`, in 1 of 1,138 cases of one run, with three times as many busy threads as cores | earlier | fixed in part |
| [alter_column_breaks_foreign_key](bugs/alter_column_breaks_foreign_key.md) | wrong answer | an independent tester | during it | fixed |
| [answer_kept_without_its_update](bugs/answer_kept_without_its_update.md) | wrong answer | a developer, fixing second_update_in_python | during it | fixed |
| [backup_fleet_keeps_nodes_out](bugs/backup_fleet_keeps_nodes_out.md) | hang | an independent tester | during it | fixed |
| [backup_misses_a_rename](bugs/backup_misses_a_rename.md) | lost data | an independent tester, by reading | during it | fixed in part |
| [backup_record_silently_wins](bugs/backup_record_silently_wins.md) | lost data | an independent tester | during it | fixed |
| [breakpoint_answer_used_twice](bugs/breakpoint_answer_used_twice.md) | wrong answer | an independent tester | during it | fixed |
| [command_applies_twice_after_keys_lost](bugs/command_applies_twice_after_keys_lost.md) | wrong answer | an independent tester | during it | fixed |
| [cut_off_sealer_keeps_node_out](bugs/cut_off_sealer_keeps_node_out.md) | hang (P5) | an independent tester | during it | fixed |
| [dead_sealer_replaced_late](bugs/dead_sealer_replaced_late.md) | hang (P5) | an independent tester | during it | open |
| [deleted_fork_keeps_loan](bugs/deleted_fork_keeps_loan.md) | leak (D37, D114) | the check of history, whose last wait was sometimes many minutes | during it | fixed in part |
| [drill_command_refused](bugs/drill_command_refused.md) | documentation | an independent tester | during it | fixed |
| [dry_run_skips_deferred_key](bugs/dry_run_skips_deferred_key.md) | misleading report | an independent tester of the fixes to jobs, before they were released | during it | fixed |
| [edited_subgraph_steals_answer](bugs/edited_subgraph_steals_answer.md) | wrong answer | a tester of the savers' fixes | during it | fixed |
| [edited_subgraph_takes_old_yes](bugs/edited_subgraph_takes_old_yes.md) | wrong answer | an independent tester | during it | fixed |
| [equal_command_is_dropped](bugs/equal_command_is_dropped.md) | lost data | a tester of the savers' fixes | during it | fixed |
| [expired_source_destroys_fork](bugs/expired_source_destroys_fork.md) | lost data | a developer, following a tester's lead | during it | fixed in part |
| [forks_by_time_queue](bugs/forks_by_time_queue.md) | needless refusal | an independent tester | during it | fixed |
| [frozen_node_undoes_fleet_set](bugs/frozen_node_undoes_fleet_set.md) | security | an independent tester | during it | fixed |
| [half_saved_answer_approves_all](bugs/half_saved_answer_approves_all.md) | wrong answer | an independent tester | during it | fixed |
| [hard_link_hides_wal](bugs/hard_link_hides_wal.md) | lost data | an independent tester | during it | fixed in part |
| [inner_release_refused](bugs/inner_release_refused.md) | needless refusal | the testers of `05a408a2`, as a lead | during it | fixed |
| [job_commit_skips_deferred_key](bugs/job_commit_skips_deferred_key.md) | wrong answer | an independent tester | during it | fixed |
| [job_in_deploy_lifts_restrict](bugs/job_in_deploy_lifts_restrict.md) | lost data | an independent tester | during it | fixed |
| [job_rebuild_before_index_refused](bugs/job_rebuild_before_index_refused.md) | needless refusal | an independent tester of the fixes to jobs, before they were released | during it | fixed |
| [job_rebuild_leaves_orphans](bugs/job_rebuild_leaves_orphans.md) | wrong answer | the testers of `05a408a2`, as a lead | during it | fixed in part |
| [job_refuses_deferred_rekey](bugs/job_refuses_deferred_rekey.md) | needless refusal | an independent tester of the fixes to jobs, before they were released | during it | fixed |
| [js_aborted_subgraph_refuses_next_turn](bugs/js_aborted_subgraph_refuses_next_turn.md) | broken promise | independent testers | during it | fixed |
| [js_breakpoint_update_erased](bugs/js_breakpoint_update_erased.md) | lost data | an independent tester | during it | fixed |
| [js_late_turn_joins_its_run](bugs/js_late_turn_joins_its_run.md) | broken promise | an independent tester | during it | fixed |
| [js_latest_command_loses](bugs/js_latest_command_loses.md) | wrong answer | a tester of the savers' fixes | during it | fixed |
| [js_retried_command_counts_twice](bugs/js_retried_command_counts_twice.md) | wrong answer | a tester of the savers' fixes | during it | fixed |
| [js_subagent_tool_starts_after_abort](bugs/js_subagent_tool_starts_after_abort.md) | wrong answer | an independent tester | during it | fixed |
| [js_task_takes_answer_for_unshown_question](bugs/js_task_takes_answer_for_unshown_question.md) | wrong answer | an independent tester | during it | fixed |
| [js_transaction_outlives_rollback](bugs/js_transaction_outlives_rollback.md) | wrong answer | an independent tester | during it | fixed |
| [killed_backup_loses_rotation](bugs/killed_backup_loses_rotation.md) | lost data | an independent tester | during it | fixed in part |
| [killed_backup_pages_for_damage](bugs/killed_backup_pages_for_damage.md) | a false alarm | an independent tester | during it | fixed |
| [older_answer_replaces_newer](bugs/older_answer_replaces_newer.md) | wrong answer | an independent tester, by reading | during it | fixed |
| [past_state_outgrows_node](bugs/past_state_outgrows_node.md) | broken promise (D68) | an independent tester | during it | fixed in part |
| [remembering_subgraph_never_answered](bugs/remembering_subgraph_never_answered.md) | hang | a tester of the savers' fixes | during it | fixed |
| [repair_destroys_sound_fork](bugs/repair_destroys_sound_fork.md) | lost data | an independent tester | during it | fixed in part |
| [resumed_job_flags_the_middle](bugs/resumed_job_flags_the_middle.md) | wrong answer | the testers of `05a408a2`, as a lead | during it | fixed in part |
| [returning_rollback_autocommits](bugs/returning_rollback_autocommits.md) | wrong answer | an independent tester | during it | fixed |
| [rollback_forgets_key_scope](bugs/rollback_forgets_key_scope.md) | wrong answer | an independent tester | during it | fixed |
| [second_call_gives_first_result](bugs/second_call_gives_first_result.md) | wrong answer | an independent tester | during it | fixed |
| [second_cancel_skips_the_wait](bugs/second_cancel_skips_the_wait.md) | broken promise | a reader of the code | during it | fixed |
| [second_restore_revives_revoked](bugs/second_restore_revives_revoked.md) | security | an independent tester | during it | fixed in part |
| [second_update_in_python](bugs/second_update_in_python.md) | wrong answer | a developer, trying a JavaScript bug in Python | during it | fixed |
| [sound_record_called_a_backups](bugs/sound_record_called_a_backups.md) | false alarm | an independent tester | during it | fixed in part |
| [stopped_reader_is_never_idle](bugs/stopped_reader_is_never_idle.md) | broken promise | an independent tester | during it | fixed |
| [subgraph_stores_whole_list](bugs/subgraph_stores_whole_list.md) | cost | an independent tester | during it | open |
| [unsaved_subgraph_takes_later_yes](bugs/unsaved_subgraph_takes_later_yes.md) | wrong answer | independent testers | during it | fixed |
| [update_saved_after_its_reducer](bugs/update_saved_after_its_reducer.md) | wrong answer | a tester of the savers' fixes | during it | fixed |
| [answer_after_kill_gets_old_results](bugs/answer_after_kill_gets_old_results.md) | wrong answer | an independent tester | during it | open |
| [backup_drops_unreadable_rename](bugs/backup_drops_unreadable_rename.md) | lost data | an independent tester | during it | fixed in part |
| [backup_withholds_sound_source](bugs/backup_withholds_sound_source.md) | lost data | an independent tester | during it | fixed in part |
| [busy_step_never_times_out](bugs/busy_step_never_times_out.md) | hang | a tester of the third fix of nested_saves_count_in_timeout, which caused it | during it | fixed |
| [cancelled_subgraph_refuses_next_turn](bugs/cancelled_subgraph_refuses_next_turn.md) | needless refusal | an independent tester | during it | fixed |
| [cancelled_task_fails_its_save](bugs/cancelled_task_fails_its_save.md) | wrong error | a developer, with a tester's script | during it | fixed |
| [command_counts_twice_across_upgrade](bugs/command_counts_twice_across_upgrade.md) | wrong answer | a tester of the fixes that changed the digest | during it | fixed |
| [command_counts_twice_after_end](bugs/command_counts_twice_after_end.md) | wrong answer | a tester of the savers' last fixes | during it | fixed |
| [command_for_another_message_passes_for_a_repeat](bugs/command_for_another_message_passes_for_a_repeat.md) | lost data | an independent tester | during it | fixed |
| [cut_off_node_locks_out_fleet](bugs/cut_off_node_locks_out_fleet.md) | hang (P5) | an independent tester | during it | open |
| [deleted_repeat_waits_20_s](bugs/deleted_repeat_waits_20_s.md) | needless wait | an independent tester | during it | open |
| [dump_shifts_rtree](bugs/dump_shifts_rtree.md) | wrong answer | an independent tester | during it | fixed in part |
| [edit_doubles_message_with_no_id](bugs/edit_doubles_message_with_no_id.md) | wrong answer | an independent tester | during it | open |
| [edit_then_answer_by_id_doubles_update](bugs/edit_then_answer_by_id_doubles_update.md) | wrong answer | an independent tester | during it | open |
| [edited_subgraph_gives_yes_to_refused_question](bugs/edited_subgraph_gives_yes_to_refused_question.md) | wrong answer | an independent tester | during it | fixed |
| [first_forks_queue_on_marker](bugs/first_forks_queue_on_marker.md) | hang | an independent tester | during it | fixed |
| [full_disk_refuses_restore](bugs/full_disk_refuses_restore.md) | broken promise (D43, D113) | an independent tester | during it | open |
| [import_skips_unreadable_wal](bugs/import_skips_unreadable_wal.md) | lost data | an independent tester | during it | fixed |
| [import_starves_its_own_probe](bugs/import_starves_its_own_probe.md) | needless refusal | an independent tester | during it | open |
| [job_in_deploy_drops_children](bugs/job_in_deploy_drops_children.md) | lost data | an independent tester | during it | fixed |
| [job_mended_key_hides_orphans](bugs/job_mended_key_hides_orphans.md) | wrong answer, and a regression from `0629eded`, which refused the job with "foreign key mismatch" | an independent tester | during it | fixed |
| [job_rename_hides_orphans](bugs/job_rename_hides_orphans.md) | wrong answer | an independent tester | during it | fixed |
| [js_default_is_never_saved](bugs/js_default_is_never_saved.md) | lost data | an independent tester | during it | fixed in part |
| [js_finished_thread_update_erased](bugs/js_finished_thread_update_erased.md) | lost data | an independent tester | during it | fixed |
| [js_late_answer_erases_first_update](bugs/js_late_answer_erases_first_update.md) | lost data | an independent tester | during it | fixed |
| [js_update_after_overwrite_is_dropped](bugs/js_update_after_overwrite_is_dropped.md) | lost data | an independent tester | during it | fixed |
| [js_yes_to_neighbour_replaces_a_no](bugs/js_yes_to_neighbour_replaces_a_no.md) | wrong answer | a tester of the fix of no_after_an_error_is_taken_for_yes, which caused it | during it | fixed |
| [many_threads_outgrow_node](bugs/many_threads_outgrow_node.md) | broken promise (D68, and P6 under a container's limit) | an independent tester | during it | open |
| [new_answer_gets_old_results](bugs/new_answer_gets_old_results.md) | wrong answer | a tester of the fix of no_after_an_error_is_taken_for_yes, which caused it | during it | fixed |
| [no_after_a_later_error_is_taken_for_yes](bugs/no_after_a_later_error_is_taken_for_yes.md) | wrong answer | a tester of the savers' last fixes | during it | open |
| [no_after_an_error_is_taken_for_yes](bugs/no_after_an_error_is_taken_for_yes.md) | wrong answer | an independent tester | during it | fixed |
| [old_loan_defeats_backup_order](bugs/old_loan_defeats_backup_order.md) | lost data | an independent tester | during it | open |
| [overwrite_sum_keeps_its_wrapper](bugs/overwrite_sum_keeps_its_wrapper.md) | wrong answer | a tester of the fix of js_update_after_overwrite_is_dropped, which caused it | during it | fixed |
| [repeated_begin_loses_temp](bugs/repeated_begin_loses_temp.md) | broken promise (D9, D22) | an independent tester | during it | fixed |
| [replies_refuse_restore](bugs/replies_refuse_restore.md) | broken promise (D113, N51) | an independent tester | during it | fixed in part |
| [resent_command_counts_at_next_step](bugs/resent_command_counts_at_next_step.md) | wrong answer | an independent tester | during it | fixed |
| [restore_undoes_key_tables](bugs/restore_undoes_key_tables.md) | broken promise (P5) | an independent tester | during it | fixed |
| [retry_shifts_task_results](bugs/retry_shifts_task_results.md) | wrong answer | an independent tester | during it | open |
| [same_answer_is_refused](bugs/same_answer_is_refused.md) | needless refusal | a tester of the fix of new_answer_gets_old_results, which caused it | during it | fixed |
| [saves_reorder_parallel_calls](bugs/saves_reorder_parallel_calls.md) | wrong answer | an independent tester | during it | fixed in part |
| [short_pause_locks_out_pair](bugs/short_pause_locks_out_pair.md) | hang (P5) | an independent tester | during it | fixed |
| [sound_dump_with_vectors_refused](bugs/sound_dump_with_vectors_refused.md) | needless refusal, and a regression from `0629eded` by the fix for dump_shifts_rtree | an independent tester | during it | fixed in part |
| [spare_import_refuses_live_database](bugs/spare_import_refuses_live_database.md) | needless refusal, and a regression from `0629eded` | an independent tester | during it | fixed |
| [stale_note_gives_old_results](bugs/stale_note_gives_old_results.md) | wrong answer | a tester of the fix of new_answer_gets_old_results | during it | fixed |
| [stall_times_out_error_handler](bugs/stall_times_out_error_handler.md) | wrong answer | an independent tester | during it | open |
| [swallowed_reply_hangs_command](bugs/swallowed_reply_hangs_command.md) | hang | an independent tester, by reading | during it | fixed in part |
| [table_shadows_builtin](bugs/table_shadows_builtin.md) | wrong answer | an independent tester, as a needless refusal | during it | fixed |
| [update_state_erases_command_update](bugs/update_state_erases_command_update.md) | lost data | an independent tester | during it | fixed in part |
| [upgrade_breaks_regexp_index](bugs/upgrade_breaks_regexp_index.md) | wrong answer | an independent tester | during it | open |
