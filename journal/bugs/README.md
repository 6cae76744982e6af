# Bugs, one by one

Each file says who found a bug, how it showed, what caused it, how it was fixed, which test shows it, what the fix cost, and what was tried against it.
Most are named for their script in [tests/repro](../../tests/repro). When you add a file, add its line here.

## Open

[Known issues](../../docs/known-issues.md) says what is left of each.

| bug | kind | what went wrong |
|---|---|---|
| [answer_reaches_changed_question](answer_reaches_changed_question.md) | wrong answer | An answer went to a question whose value had changed (fixed in part) |
| [async_waits_lock_out_writes](async_waits_lock_out_writes.md) | hang (N61) | Idle waits take all of a Python client's connections |
| [azure_listing_drops_dots](azure_listing_drops_dots.md) | broken promise (D41) | On Azure, a node's listing may show a name without its final dots |
| [backup_misses_a_rename](backup_misses_a_rename.md) | lost data | A database that was renamed during a backup was in it under neither name (fixed in part) |
| [backup_refused](backup_refused.md) | wrong answer | Some exports could not be imported (fixed in part) |
| [backup_revives_revoked_tokens](backup_revives_revoked_tokens.md) | security | A restored fleet accepted tokens that had been revoked (fixed in part) |
| [bad_copy_called_damage](bad_copy_called_damage.md) | wrong answer | One bad copy in a cache made a sound object look damaged (fixed; open for a cache that ignores both what a request tells it and the query of its URL) (fixed in part) |
| [binding_takes_the_turn](binding_takes_the_turn.md) | broken promise (D3, D16) | A TEMP table or a failed pragma ended another stream's transaction (fixed for the writer's turn; open for a request that is refused after it has begun to run) (fixed in part) |
| [call_changed_outlasts_edit](call_changed_outlasts_edit.md) | needless refusal | `CALL_CHANGED` in a subgraph that remembers outlasts the edit that its message advises |
| [changed_state_gets_old_result](changed_state_gets_old_result.md) | wrong answer | A task that was given a state which was changed in place got the result for another change (fixed in part) |
| [cold_pages_hold_the_turn](cold_pages_hold_the_turn.md) | hang | Scattered updates of a cold database never ended, and stopped its other writes (fixed in part) |
| [cold_start_late](cold_start_late.md) | broken promise (P5) | After a restart of every node, databases with layers are late |
| [commit_again_no_reply](commit_again_no_reply.md) | wrong answer | A repeated `COMMIT` was told that its transaction was lost |
| [copy_outlives_key](copy_outlives_key.md) | lost data | A copy that a proxy holds back for over ten minutes applies again (fixed for our own clients; open for requests that bear no date) (fixed in part) |
| [crowd_refuses_commit](crowd_refuses_commit.md) | hang | Writes that wait for a transaction leave no memory for its COMMIT (fixed in part) |
| [damage_hides_earlier_states](damage_hides_earlier_states.md) | broken promise | While the latest state was damaged, nodes gave no earlier one (fixed for an export and a fork; open for a restore and for the history's extent) (fixed in part) |
| [damaged_catalogue_vouches](damaged_catalogue_vouches.md) | lost data | A record that cannot be checked against a damaged catalogue is believed (fixed in part) |
| [damaged_term_keeps_packs](damaged_term_keeps_packs.md) | deleted data that stays | Deleted rows stayed in the log of a dead term that could not be swept (fixed; open for a pack or a lost segment whose index is damaged, or whose damaged commits a database still needs) (fixed in part) |
| [dead_nodes_timers_wait_for_sweep](dead_nodes_timers_wait_for_sweep.md) | broken promise | A dead node's last timers and changes can be minutes late |
| [deleted_data_lingers](deleted_data_lingers.md) | leak | A deleted database's pages stayed on nodes' disks (fixed for nodes' disks) (fixed in part) |
| [deleted_fork_keeps_loan](deleted_fork_keeps_loan.md) | leak (D37, D114) | A deleted database's layers stayed for a whole retention after its last fork had gone (fixed in part) |
| [deleted_repeat_waits_20_s](deleted_repeat_waits_20_s.md) | needless wait | The repeat of a write to a deleted database waits 20 s for a frozen owner |
| [denied_record_looks_unused](denied_record_looks_unused.md) | wrong answer | A database that the store denied was said not to exist (fixed in format 5) |
| [doctor_probe_blocks_backup](doctor_probe_blocks_backup.md) | broken promise (D111) | `roost doctor` leaves objects behind if writes land late |
| [drizzle_migration_applies_again](drizzle_migration_applies_again.md) | wrong answer | Workers that open a database together each apply Drizzle's migration (fixed for the manual's code) |
| [edit_drops_dead_run](edit_drops_dead_run.md) | wrong answer | After an edit, a dead worker's run never came due |
| [end_of_a_transaction](end_of_a_transaction.md) | lost data | Later statements joined a transaction whose `COMMIT` or `ROLLBACK` had failed (fixed; open for a lost request that no node sees in time) |
| [expired_database](expired_database.md) | lost data | Databases that an expiry rule had removed were served as new (fixed in format 5, but for a remnant) |
| [expired_source_destroys_fork](expired_source_destroys_fork.md) | lost data | A name that was used again after its record was lost took its fork's layers (fixed in format 5) |
| [failover_needs_bandwidth](failover_needs_bandwidth.md) | broken promise (P5) | A failover is late if its commits take long to read |
| [failover_on_a_troubled_bucket](failover_on_a_troubled_bucket.md) | broken promise (P5) | A failover can take over 20 s while the whole bucket is also slow, stalling or lossy (fixed in part) |
| [failover_waits_for_dns](failover_waits_for_dns.md) | broken promise (P5) | A failover stops while names cannot be looked up |
| [flood_refuses_the_innocent](flood_refuses_the_innocent.md) | broken promise (D70) | In a flood, a calm tenant's requests can be shed (open for calm tenants. It does not befall a step of a transaction) |
| [foreign_keys_off](foreign_keys_off.md) | lost data | A rebuild of a table deleted every child row, after a pragma that had been forgotten (fixed, but for the two cases that one rule names. The sections before the last fix describe mechanisms that have been removed) (fixed in part) |
| [fork_guest_reads_deleted_words](fork_guest_reads_deleted_words.md) | leak | A fork's guest could read words that were deleted before the fork (fixed, unless SQLite cannot merge the index) (fixed in part) |
| [fork_keeps_merged_words](fork_keeps_merged_words.md) | leak | A fork kept deleted words of an FTS4 table after `merge=` (fixed in the form that was found) (fixed in part) |
| [full_disk_export_needs_more](full_disk_export_needs_more.md) | needless refusal | With a full disk, an export with a search index needs more memory than it did |
| [full_disk_refuses_restore](full_disk_refuses_restore.md) | broken promise (D43, D113) | With a full disk, a small node refuses an earlier state that it wrote itself |
| [full_link_costs_the_term](full_link_costs_the_term.md) | needless failover | A node whose link is full of its own commits sometimes gives up its databases |
| [garbage_outlasts_its_times](garbage_outlasts_its_times.md) | broken promise (D60) | A very late write stays for over six minutes |
| [gave_up_then_peers_died](gave_up_then_peers_died.md) | other broken promise | A node that had given up as unwell was late to take over from its dead peers (fixed, but for silent peers in a fleet of over seven nodes) (fixed in part) |
| [hard_link_hides_wal](hard_link_hides_wal.md) | lost data | An import by a hard link dropped the commits in a WAL file (guarded) |
| [hot_key_waited_26_s](hot_key_waited_26_s.md) | broken promise (P5, D50) | A busy database once waited 26 s after its home had rejoined |
| [idle_node_refuses_search_fork](idle_node_refuses_search_fork.md) | refusal, caused by the fix of fork_guest_reads_deleted_words | An idle small node cannot fork an FTS4 database that it made (fixed in part) |
| [ids_and_errors_pass_for_equal](ids_and_errors_pass_for_equal.md) | wrong answer | A question or a call that changes only in a message's id or an error's fields is taken for the same (fixed in part) |
| [import_starves_its_own_probe](import_starves_its_own_probe.md) | needless refusal | A long check that holds much memory ends its own keyed import |
| [job_rebuild_leaves_orphans](job_rebuild_leaves_orphans.md) | wrong answer | A job that rebuilt a parent with foreign keys on committed orphans |
| [js_replayed_edit_pays_twice](js_replayed_edit_pays_twice.md) | wrong answer | A resume that names an edit's checkpoint paid again on the old "yes" |
| [js_slow_upload_never_ends](js_slow_upload_never_ends.md) | hang (N62) | A large statement on a slow link is broken off again and again |
| [keys_lost_with_damage](keys_lost_with_damage.md) | wrong answer | A repeat applied again once its damaged database had been restored or deleted (fixed; open in that a reply that the damage destroyed cannot be given again) (fixed in part) |
| [killed_start_leaves_placeholders](killed_start_leaves_placeholders.md) | leak (D60) | A node that dies as it starts leaves its ring in the bucket |
| [large_fleet_collapses](large_fleet_collapses.md) | hang (P5, D70) | A hundred nodes that share full cores with their store get nothing done |
| [large_writes_hang_on_a_slow_bucket](large_writes_hang_on_a_slow_bucket.md) | broken promise (P5) | On a slow bucket, a node whose large writes hang is replaced too late |
| [large_migration_refused](large_migration_refused.md) | needless refusal | A migration cannot rewrite a table of over 64 MiB |
| [last_drain_drops_requests](last_drain_drops_requests.md) | broken promise (D44, N8) | When all nodes stop, the writes that they had taken get no reply |
| [last_segments](last_segments.md) | lost data | The removal of a dead node's last segments lost their commits without an error (fixed, but for a remnant) |
| [last_wake_is_forgotten](last_wake_is_forgotten.md) | lost data | A record that was set back soon after its node's death was believed (fixed in part) |
| [late_layer](late_layer.md) | deleted data that stays | A very late copy of a layer's write brought deleted rows back for good (fixed; open in its time, for a write that lands between two searches) (fixed in part) |
| [lease_rerun_loses_temp](lease_rerun_loses_temp.md) | needless refusal | A pipeline that is run again for a lease loses its stream's TEMP objects |
| [log_is_not_by_epoch](log_is_not_by_epoch.md) | a departure from the requirements | The log's prefix is named for a node's term |
| [long_fork_given_up](long_fork_given_up.md) | hang | `roost fork` could never finish a copy that needed over five minutes (fixed, first in the command and later in the node) (fixed in part) |
| [long_list_erases_index](long_list_erases_index.md) | lost data, wrong answer | Acknowledged INSERTs destroyed an FTS4 index once one term's list passed 16 MiB (fixed in part) |
| [lost_record_takes_the_key](lost_record_takes_the_key.md) | broken promise | The loss of a record puts the database's other objects out of reach (open; it needs a new format) |
| [lost_replies_stop_checkpoints](lost_replies_stop_checkpoints.md) | hang | After minutes of lost replies, checkpoints stay stopped |
| [many_threads_outgrow_node](many_threads_outgrow_node.md) | broken promise (D68, and P6 under a container's limit) | Large commits take a small node with many threads past `--memory-mb` |
| [mapping_order_passes_for_equal](mapping_order_passes_for_equal.md) | wrong answer | A question or a call that changes only in the order of a mapping is taken for the same |
| [marks_missed](marks_missed.md) | a missed mark of speed | Two workloads miss their marks of 4 s |
| [merged_index_outgrows_quota](merged_index_outgrows_quota.md) | needless refusal | A merged search index can need more pages than its parts |
| [mikroorm_cannot_update](mikroorm_cannot_update.md) | needless refusal | MikroORM can insert, but not update |
| [mildly_sick_node_stays](mildly_sick_node_stays.md) | broken promise (D48) | A node with a slow route keeps its databases |
| [narrow_link_swallows](narrow_link_swallows.md) | hang | A narrow link that also swallows large writes is found out too late (open, for links of under about 2 MB/s and for commits that need over about 4 s) |
| [needless_segment_removed](needless_segment_removed.md) | lost data | The removal of an old segment put all of a node's databases out of reach for good (fixed for a shutdown; open after a crash, where only an export saves them) (fixed in part) |
| [neighbour_waits_in_overload](neighbour_waits_in_overload.md) | broken promise (D70) | Beside an overload of many tenants, a calm tenant's commit can wait twice as long as usual |
| [new_commits_wait_behind_retries](new_commits_wait_behind_retries.md) | broken promise (D70) | While a fleet works off a backlog, a new commit can wait for seconds (made rarer, and open) |
| [none_answer_hides_question](none_answer_hides_question.md) | wrong answer | An answer of `None` was dropped, and hid its question |
| [older_policy_put_back](older_policy_put_back.md) | security | An older `policy` that was put back brought back revoked tokens (fixed in part) |
| [older_record_is_served](older_record_is_served.md) | lost data | An older copy of a database's record was served as its latest state (fixed in format 5, but for a remnant) |
| [on_after_a_late_read_ignored](on_after_a_late_read_ignored.md) | wrong answer | An `ON` that was meant is taken for one that only puts the default back (fixed in part) |
| [one_refusal_ends_knex](one_refusal_ends_knex.md) | hang | After one 429, a Knex instance fails every query |
| [only_question_needs_its_id](only_question_needs_its_id.md) | needless refusal | In Python, a plain answer to the only open question is refused if a neighbour was answered and failed |
| [operators_share_one_account](operators_share_one_account.md) | security | A thief's unfinished bodies got its revocation refused (fixed in part) |
| [optimize_binds_no_key](optimize_binds_no_key.md) | wrong answer | A request that optimized bound no key, although a late copy of it could commit (fixed; open for a query that optimizes through a view outside an interactive transaction, which is refused) (fixed in part) |
| [overload_all](overload_all.md) | broken promise ("An overload ends when its work is done") | At three times its capacity a fleet got little done, and did not recover (the collapse is fixed, and the mark on the time to recover is still missed) |
| [own_renewal_loses_transaction](own_renewal_loses_transaction.md) | needless refusal | A transaction that asks about a lease is lost if its own step renews or releases it |
| [past_state_outgrows_node](past_state_outgrows_node.md) | broken promise (D68) | Reading an earlier state took a node far past its memory (fixed in part) |
| [quarantine_counts_tokens](quarantine_counts_tokens.md) | crash, broken promise (P6) | A tenant with many tokens could end any number of nodes (fixed; open for tokens that name one database and no tenant) (fixed in part) |
| [quarantine_trap](quarantine_trap.md) | broken promise (P6) | A crash that an agent hid in a view got the application's token held everywhere (fixed for the traps of one database; open for traps in several, for one in the close of a shared connection, and for a statement that crashes in two ways) (fixed in part) |
| [quiet_node_loses_transaction](quiet_node_loses_transaction.md) | broken promise (N51, D16) | A step through a node that has been quiet loses its transaction |
| [quota_charge_too_high](quota_charge_too_high.md) | false refusal | A fault could leave a tenant charged for storage that it had freed (fixed; open for about 40 s after an import that runs out of time at the last moment, or fails beside another transfer) (fixed in part) |
| [rebalance_into_a_queue](rebalance_into_a_queue.md) | one tenant harms another | A rebalance moved busy databases into the bucket's queues (fixed in part) |
| [recovery_needs_cpu](recovery_needs_cpu.md) | broken promise (P5) | A fleet with little CPU to spare is late to work off a fault's backlog |
| [refill_from_another_task](refill_from_another_task.md) | lost data | A wrapper that works in tasks of its own let the SDK clear a session and refill it (guarded) |
| [refusal_keeps_name_from_creation](refusal_keeps_name_from_creation.md) | broken promise (D33) | After a refused fork, a read does not create its target |
| [repair_destroys_sound_fork](repair_destroys_sound_fork.md) | lost data | Repairing a fork's source deleted the layers that the fork shared (fixed in format 5) |
| [replay_exceeds_small_node](replay_exceeds_small_node.md) | other | A replay needs three times its size, whatever the node has (fixed for memory; such a successor can still be late) (fixed in part) |
| [replies_escape_quota](replies_escape_quota.md) | broken promise | A tenant could keep any amount in the bucket for good, as the replies of failed writes (fixed in part) |
| [replies_refuse_restore](replies_refuse_restore.md) | broken promise (D113, N51) | An idle node refused to restore a tiny database that had some MB of kept replies (fixed in part) |
| [restart_claims_late](restart_claims_late.md) | broken promise (P5) | After a whole fleet's restart, a few databases missed the 20 s (made rarer, and open: two runs in six had a few that were late just before the third fix, and none in six with it. There is still almost no margin) |
| [retry_collapse](retry_collapse.md) | broken promise ("An overload ends when its work is done", and through it P5) | After a short overload, retries kept a busy fleet from getting anything done (fixed in part. It is open for retries that alone fill the CPU, and recovery can take over 20 s) |
| [returned_pages_stay](returned_pages_stay.md) | broken promise | Pages that a database had given back stayed in the bucket, outside its quota (fixed; open in format 3 if memory is short, and for large databases whose owner dies first, until the database is next used) (fixed in part) |
| [revocation_takes_7_s](revocation_takes_7_s.md) | security (D77) | A node that missed the announcement honours a revoked token |
| [saves_reorder_parallel_calls](saves_reorder_parallel_calls.md) | wrong answer | After a resume, parallel calls got each other's answers and results (fixed in part) |
| [sealed_in_a_whole_bucket_fault](sealed_in_a_whole_bucket_fault.md) | needless failover | A node was sealed while the whole bucket was at fault (open, and not reproduced) |
| [search_forks_refused](search_forks_refused.md) | refusal, caused by the fix of fork_guest_reads_deleted_words | Most of 128 forks at once of a template with a search table get 429 (fixed in part) |
| [second_lapse_waits_for_old_handout](second_lapse_waits_for_old_handout.md) | broken promise | A run's second lapse waits for its first handout |
| [second_restore_revives_revoked](second_restore_revives_revoked.md) | security | A second restore revived tokens that the first had cut off (fixed in part) |
| [shared_database](shared_database.md) | broken promise | A guest can get another tenant of the same database refused (fixed for the writer's turn, recent commits, kept replies, old snapshots and threads; open for what is listed below) (fixed in part) |
| [silent_fleet_replaced_late](silent_fleet_replaced_late.md) | broken promise | A fleet that fell silent, and was replaced at new addresses, was back after 21 s (fixed in part) |
| [slow_bucket_is_down](slow_bucket_is_down.md) | broken promise (D54) | A very slow bucket stops the fleet |
| [small_disk_leaves_unanswered](small_disk_leaves_unanswered.md) | broken promise (D1, D30) | With a small disk and few reads, requests time out |
| [smaller_successor](smaller_successor.md) | broken promise | After a failover to a node with less memory, a database took no write for minutes (fixed; open under a storage quota, and for layers that an earlier build wrote) (fixed in part) |
| [socket_buffers_outgrow_container](socket_buffers_outgrow_container.md) | broken promise (D68) | Unread replies fill the kernel's buffers past a node's memory |
| [sound_node_is_sealed](sound_node_is_sealed.md) | broken promise (D47) | A short pause can cost a node its term |
| [sound_record_called_a_backups](sound_record_called_a_backups.md) | false alarm | A sound database answers `DAMAGED` in a restored fleet (fixed in part) |
| [sqlite_crash_ends_nodes](sqlite_crash_ends_nodes.md) | crash | Given a bug in SQLite, one statement can end three nodes |
| [sqlite_vec_takeover](sqlite_vec_takeover.md) | security (P6) | With `--sqlite-vec`, SQL is assumed able to take over a node |
| [stall_evicts_busy_transaction](stall_evicts_busy_transaction.md) | broken promise (D16) | A stall of the bucket gets a busy transaction evicted as idle |
| [stall_outgrows_node](stall_outgrows_node.md) | broken promise | Requests that wait through a stall take a node past its memory |
| [status_says_yes_too_readily](status_says_yes_too_readily.md) | broken promise (N87) | `roost status` promises 20 s that the fleet cannot keep |
| [stock_clients_are_refused](stock_clients_are_refused.md) | other broken promise | A lone `BEGIN`, savepoint, TEMP table or setting fails with a stock client |
| [stock_python_drops_errors](stock_python_drops_errors.md) | lost data | Python's `libsql` discards the errors of `Connection.executescript` (guarded) |
| [store_clock_sticks_in_stamps](store_clock_sticks_in_stamps.md) | wrong answer | After the store's clock had been fast, a restore by time undid too much (fixed, but for two clocks that are wrong alike) |
| [strangers_take_the_cpu](strangers_take_the_cpu.md) | one client harms all (P6) | Attempts with no token take CPU from all tenants |
| [stuck_ports](stuck_ports.md) | hang | A process that was stuck in a hung disk kept its ports from its successor (fixed in part) |
| [subgraph_stores_whole_list](subgraph_stores_whole_list.md) | cost | A subgraph stores its parent's whole list in each call |
| [survivor_outgrows_memory](survivor_outgrows_memory.md) | broken promise (D68) | A node keeps what it has read of dead peers' logs |
| [suspected_connections](suspected_connections.md) | one tenant harms another | Near its memory's limit, a node cut long-lived connections that held next to nothing (fixed in part) |
| [swallowed_reply_hangs_command](swallowed_reply_hangs_command.md) | hang | `roost import` and `roost export` waited for ever behind a proxy (fixed in part) |
| [temp_lost_near_a_move](temp_lost_near_a_move.md) | broken promise (D50) | A stream that was in use got `STREAM_EXPIRED` for its TEMP table, once, on a node that had no fault (fixed in part) |
| [thief_outruns_revocation](thief_outruns_revocation.md) | security | A stolen operator's token could put off its own revocation (fixed in part) |
| [token_ids_foreseen](token_ids_foreseen.md) | security | A thief revoked the operator's tokens before they were made (fixed in part) |
| [tokens_outgrow_node](tokens_outgrow_node.md) | broken promise (D68) | Expired tokens fill a node |
| [too_many_small](too_many_small.md) | hang | A node with too many active databases collapsed while its peers had room (fixed in part) |
| [tool_runs_twice](tool_runs_twice.md) | wrong answer | A worker that resumes runs the node that another is still in (fixed for a living worker) |
| [transaction_waits_25_s_for_frozen_node](transaction_waits_25_s_for_frozen_node.md) | broken promise (P5) | A transaction takes 25 s to leave a frozen node |
| [trim_changes_equal_message](trim_changes_equal_message.md) | needless refusal | Removing one of two equal messages changes the other (fixed in part) |
| [txid_wrong_in_a_deploy](txid_wrong_in_a_deploy.md) | wrong answer | A repeat bore a later txid than its commit's (fixed in part) |
| [uncounted_sql_holds_a_thread](uncounted_sql_holds_a_thread.md) | broken promise (D29) | Work inside one of SQLite's instructions cannot be stopped |
| [unexplained_stalls](unexplained_stalls.md) | hang | Three runs stalled for no known reason |
| [unlike_messages_pass_for_equal](unlike_messages_pass_for_equal.md) | wrong answer | A "yes" reached a question whose message had changed |
| [unlike_values_pass_for_equal](unlike_values_pass_for_equal.md) | wrong answer | A "yes" reached a changed question, and a task got another call's result |
| [unlisted_owner](unlisted_owner.md) | lost data | An owner whose entry in `members/` was removed acknowledged writes to a deleted database (fixed in format 5) |
| [unsafe_store_passes_doctor](unsafe_store_passes_doctor.md) | lost data | `doctor` passed three kinds of store that can lose commits (guarded) |
| [unshared_resources](unshared_resources.md) | one tenant harms another | The disk's cache has no shares |
| [unwell_again_and_again](unwell_again_and_again.md) | broken promise (P5) | A node whose route is slow only under load gives up and rejoins without end (fixed in part) |
| [upgrade_misses_a_frozen_node](upgrade_misses_a_frozen_node.md) | broken promise (N83, N84) | `roost upgrade` does not wait for an earlier node that is frozen |
| [used_baton_runs_again](used_baton_runs_again.md) | wrong answer | Outside a transaction, a repeat under a used baton applies twice |
| [vacuum_gives_no_room_back](vacuum_gives_no_room_back.md) | broken promise (D75) | `VACUUM` fails above 64 MiB |
| [very_narrow_peer_link](very_narrow_peer_link.md) | other promise | Large requests can get a sound node sealed, if its link to its peers is very narrow (open, for a burst that fills the link for about 8 s at once) |
| [wait_is_not_retried_past_deadline](wait_is_not_retried_past_deadline.md) | broken promise (D116) | With a short deadline, a wait fails at one node's restart |
| [wait_lets_database_sleep](wait_lets_database_sleep.md) | broken promise | A wait does not keep its database awake |
| [waiting_bodies_fill_the_window](waiting_bodies_fill_the_window.md) | broken promise (P6) | Eight bodies that waited held up all others on their connection (fixed, but for a proxy that passes on frames with no data) (fixed in part) |
| [wakes_past_the_limit](wakes_past_the_limit.md) | false refusal, in an overload | When more databases wake than the bucket can take, some get 429 |
| [wrong_key_pops_all](wrong_key_pops_all.md) | lost data | One pop with the wrong key emptied an encrypted session (guarded) |

## Fixed

| bug | kind | what went wrong |
|---|---|---|
| [admin_key_shared_with_agent](admin_key_shared_with_agent.md) | wrong answer | An agent was given an admin's reply |
| [admin_repeat_refused_in_deploy](admin_repeat_refused_in_deploy.md) | wrong answer | An admin's repeat was called a reuse of its key |
| [adopted_spare_has_holes](adopted_spare_has_holes.md) | broken promise (D52) | An adopted copy trusts the original's spare rings |
| [adoption_revives_cut_off_tokens](adoption_revives_cut_off_tokens.md) | security | An adopted copy forgot which tokens its original had cut off |
| [alter_breaks_vector_index](alter_breaks_vector_index.md) | broken promise | `ALTER COLUMN` left an empty table that took no row |
| [alter_column_breaks_foreign_key](alter_column_breaks_foreign_key.md) | wrong answer | `ALTER COLUMN` converted a key, and parted children from their parents |
| [alter_leaves_contentless_search](alter_leaves_contentless_search.md) | wrong answer | After `ALTER COLUMN`, a search for a deleted row found another |
| [alter_leaves_search_stale](alter_leaves_search_stale.md) | wrong answer | `ALTER COLUMN` changed a search table's content behind its index |
| [alter_real_column](alter_real_column.md) | wrong answer | `ALTER COLUMN` turned 3.0 into 3 |
| [alter_refuses_qualified_check](alter_refuses_qualified_check.md) | broken promise | `ALTER COLUMN` refused `CHECK (t.age > 0)` |
| [answer_after_kill_gets_old_results](answer_after_kill_gets_old_results.md) | wrong answer | After a worker's death, a different answer gets what tasks did for the first |
| [answer_kept_without_its_update](answer_kept_without_its_update.md) | wrong answer | A later run acted on an answer whose update was never saved |
| [anyio_cancel_leaves_save](anyio_cancel_leaves_save.md) | a broken promise | A run that anyio cancelled did not wait for its saves |
| [applied_command_unexecuted](applied_command_unexecuted.md) | wrong answer | `roost upgrade` and a piped script exited 5, "not executed", after they had applied |
| [applied_import_refused](applied_import_refused.md) | wrong answer | The repeat of an import that had been applied was told that it was not executed |
| [approved_tool_runs_twice](approved_tool_runs_twice.md) | wrong answer | A `ToolNode` runs its finished tools again for a neighbour's question |
| [async_client_takes_all_descriptors](async_client_takes_all_descriptors.md) | broken promise (N61) | `AsyncClient` took all of a process's file descriptors |
| [authorizer_off](authorizer_off.md) | security, lost data, crash | A read-only token switched the sandbox off and wrote a file on the node |
| [automerge_after_rename](automerge_after_rename.md) | wrong answer | A COMMIT failed after a search table was written to and renamed |
| [azure_dot_deletes_another](azure_dot_deletes_another.md) | lost data | On Azure, deleting `acme-1.` destroyed `acme-1` |
| [azure_dot_not_backed_up](azure_dot_not_backed_up.md) | lost data | On Azure, listings and backups passed over a name that ends in a dot |
| [b_tree_never_stops](b_tree_never_stops.md) | hang | A statement with thousands of cursors held its thread for seconds after it was stopped |
| [backlog_jams_hot_database](backlog_jams_hot_database.md) | hang | Waiting requests held the memory that the first of them needed |
| [backup_called_unexecuted](backup_called_unexecuted.md) | wrong answer | `roost backup` exited 5, "not executed", after it had changed the backup |
| [backup_drops_unreadable_rename](backup_drops_unreadable_rename.md) | lost data | A run that could not copy a renamed database deleted its only sound copy |
| [backup_fleet_keeps_nodes_out](backup_fleet_keeps_nodes_out.md) | hang | The advice for a lost `fleet` kept restarted nodes out |
| [backup_hangs_for_good](backup_hangs_for_good.md) | hang | A backup of thousands of databases could stop for good |
| [backup_hangs_on_full_vault](backup_hangs_on_full_vault.md) | hang | A backup to a store that had filled up never ended |
| [backup_keeps_other_timeline](backup_keeps_other_timeline.md) | lost data | A backup exited 0 with abandoned rows in the place of acknowledged ones |
| [backup_loosens_its_settings](backup_loosens_its_settings.md) | security | A backup took lost settings for ones that demand nothing |
| [backup_overwrites_sound_layer](backup_overwrites_sound_layer.md) | lost data | A backup replaced its sound copy of a layer with the original's damaged one |
| [backup_record_silently_wins](backup_record_silently_wins.md) | lost data | The advice for a lost record dropped acknowledged commits |
| [backup_voids_quarantine](backup_voids_quarantine.md) | other broken promise | A restored fleet ran SQL that it showed as held |
| [backup_withholds_sound_source](backup_withholds_sound_source.md) | lost data | A damaged fork stopped the backup of its sound source, and of all deletions |
| [bad_argument_loses_transaction](bad_argument_loses_transaction.md) | lost transaction (N32, D91) | One bad argument lost a whole transaction |
| [bad_keys_file_keeps_old_keys](bad_keys_file_keeps_old_keys.md) | security | A removed key stayed in force |
| [bare_name_wins](bare_name_wins.md) | wrong error | The order of named arguments decided whether they were refused |
| [begin_readonly](begin_readonly.md) | broken promise (stock clients work unchanged) | The stock Rust client's read-only transaction always failed |
| [body_charge](body_charge.md) | refusal, memory | A body was charged for the braces in its values, and not for its arrays |
| [borrowed_connection_memory](borrowed_connection_memory.md) | crash | Connections that waiting requests had borrowed were charged to nobody |
| [borrowers_fill_memory](borrowers_fill_memory.md) | refusal | A small successor refused wakes while it held borrowed commits |
| [breakpoint_answer_used_twice](breakpoint_answer_used_twice.md) | wrong answer | One answer at a breakpoint approved two questions |
| [bucket_listing_never_ends](bucket_listing_never_ends.md) | hang | `roost list --bucket` asked for the same objects for ever |
| [bucket_reader_becomes_a_node](bucket_reader_becomes_a_node.md) | security | Reading the bucket was enough to pass for a node |
| [bulk_write_ends_other_timers_fence](bulk_write_ends_other_timers_fence.md) | broken promise | A commit that wrote over 4,096 timers ended the fences of others |
| [busy_step_never_times_out](busy_step_never_times_out.md) | hang | A step whose nodes kept calling tasks never timed out |
| [bytearray_fails_run](bytearray_fails_run.md) | broken promise (D92) | A `bytearray` in the state failed every run |
| [cancelled_subgraph_refuses_next_turn](cancelled_subgraph_refuses_next_turn.md) | needless refusal | A subgraph saved after its cancelled run, and the next turn got `Conflict` |
| [cancelled_task_fails_its_save](cancelled_task_fails_its_save.md) | wrong error | A run that timed out raised `RuntimeError` in place of `TimeoutError` |
| [cancelled_transaction_stays_open](cancelled_transaction_stays_open.md) | broken promise (D91) | A block could leave its transaction open on the node |
| [changes_in_trigger](changes_in_trigger.md) | wrong answer | Changes() in a trigger gave the count of an earlier request or another stream |
| [check_all_spreads_damage](check_all_spreads_damage.md) | lost data | `backup --check-all` destroyed the only sound copy of a part |
| [check_holds_too_much](check_holds_too_much.md) | wrong answer | An import held at once what SQL had needed only one at a time, and ran out of memory |
| [checkpoint_refuses_writer](checkpoint_refuses_writer.md) | broken promise (P6) | A calm tenant's writes got 429 while its database was checkpointed |
| [checkpoint_with_holes](checkpoint_with_holes.md) | lost data | A run that went on through a prune or a deletion saved checkpoints that lacked channels |
| [chosen_durability_runs_ahead](chosen_durability_runs_ahead.md) | wrong answer | Under "async" or "exit", nodes acted on state that was not saved |
| [clear_after_compaction_removes_turn](clear_after_compaction_removes_turn.md) | lost data | After a compaction, a session removed a turn that it had shown to nobody |
| [clear_finished_twice](clear_finished_twice.md) | lost data | Two callers that both finish one clear of a session could erase a turn between them |
| [clock_step_ends_keys_lost](clock_step_ends_keys_lost.md) | wrong answer | After a repair by a node with a slow clock, a keyed write applied twice |
| [closed_events_drop_saves](closed_events_drop_saves.md) | lost data | Closing a stream of LangGraph events neither waited for its last saves nor raised their failure |
| [cold_start_violations_unread](cold_start_violations_unread.md) | a possible loss, of which none was found | Two runs had violations that nobody read (fixed, as far as it can be: those two runs' records were not kept) |
| [command_applies_twice_after_keys_lost](command_applies_twice_after_keys_lost.md) | wrong answer | A command's write applied twice when its key was lost between a proxy's copies |
| [command_counts_twice_across_upgrade](command_counts_twice_across_upgrade.md) | wrong answer | A repeat had another digest than the copy that `0629eded` stored |
| [command_counts_twice_after_end](command_counts_twice_after_end.md) | wrong answer | A late copy of a `Command` counted twice after an edit as `END` |
| [command_for_another_message_passes_for_a_repeat](command_for_another_message_passes_for_a_repeat.md) | lost data | A second `RemoveMessage` undid the first |
| [command_forgets_doubt](command_forgets_doubt.md) | wrong answer | A command said that it was refused, though its first copy had applied |
| [commit_repeated_late](commit_repeated_late.md) | wrong answer | A COMMIT that was repeated after ten minutes was told that it had not committed |
| [commit_starves](commit_starves.md) | hang | A commit of just under 256 KB never entered a busy log |
| [commit_told_lost](commit_told_lost.md) | wrong answer | A COMMIT that was sent again under another key was told that it had not committed |
| [compaction_deletes_unasked](compaction_deletes_unasked.md) | lost data | A compaction deleted every item, though the subclass had passed on no clear |
| [compaction_hides_its_changes](compaction_hides_its_changes.md) | lost data | A compaction erased the user's messages if a subclass's `add_items` read the session |
| [compaction_revives_removed_turns](compaction_revives_removed_turns.md) | lost data (an acknowledged removal) | A summary brought back turns that had been removed |
| [compaction_window](compaction_window.md) | lost data | `run_compaction` erased another worker's turn that lay before its own last one |
| [compile_never_stops](compile_never_stops.md) | hang | One query was compiled for minutes and could not be stopped |
| [compile_takes_snapshot](compile_takes_snapshot.md) | false refusal | A transaction that had read nothing was told that another had written since it read |
| [connections_taken](connections_taken.md) | security, hang | A stranger took all of a node's connections |
| [console_acts_on_another](console_acts_on_another.md) | lost data | The console changed one database under the name of another |
| [console_alters_values](console_alters_values.md) | wrong answer | The console showed other values than were stored |
| [console_applies_twice](console_applies_twice.md) | wrong answer | A double click ran a write twice |
| [console_drops_outcome](console_drops_outcome.md) | wrong answer | Leaving the page lost the outcome of a change |
| [console_hides_what_was_saved](console_hides_what_was_saved.md) | wrong answer | A failed script did not say what stayed |
| [console_small_faults](console_small_faults.md) | wrong answer | A false database, rows shown twice, and tables that could not be browsed |
| [console_time_names_earlier](console_time_names_earlier.md) | wrong answer | A transaction's time named the one before |
| [content_taken_for_inner](content_taken_for_inner.md) | broken promise (SQL runs as in stock SQLite) | A search table's external content could not be written if it was called `NAME_content` |
| [copied_address_says_ready](copied_address_says_ready.md) | other broken promise | A node with another's `--advertise` sealed that node, and said that it was ready |
| [copied_checkpoints_conflict](copied_checkpoints_conflict.md) | broken promise (D92) | Checkpoints could not be copied in newest first |
| [copied_thread_takes_no_turn](copied_thread_takes_no_turn.md) | wrong answer | A copied thread raised `Conflict` for good |
| [copy_passes_subgraphs_breakpoint](copy_passes_subgraphs_breakpoint.md) | wrong answer | The copy of an answer passed a subgraph's breakpoint |
| [copy_to_a_read_thread](copy_to_a_read_thread.md) | refusal | `copy_thread` refused a target that had only been read |
| [corrected_answer_counts_twice](corrected_answer_counts_twice.md) | wrong answer | An answer that came again with a correction counted twice |
| [cut_off_node_ignores_settings](cut_off_node_ignores_settings.md) | security | A keyless node that was cut off from the bucket kept the fleet open |
| [cut_off_node_locks_out_fleet](cut_off_node_locks_out_fleet.md) | hang (P5) | A node that is cut off takes the fleet while the others are down, and keeps them out |
| [cut_off_sealer_keeps_node_out](cut_off_sealer_keeps_node_out.md) | hang (P5) | A healed node stays out while its sealer is cut off, though it reaches a majority |
| [damage_called_too_busy](damage_called_too_busy.md) | wrong answer | `export --bucket` called a damaged state too busy to read |
| [damaged_cannot_be_deleted](damaged_cannot_be_deleted.md) | hang | A damaged database could be neither deleted nor restored |
| [damaged_fleet_hides_backup](damaged_fleet_hides_backup.md) | wrong answer | One bad bit in a backup's `fleet` made it look empty |
| [damaged_ledger](damaged_ledger.md) | hang | A tenant whose ledger was damaged could never grow or restore a database again |
| [damaged_not_confirmed](damaged_not_confirmed.md) | broken promise, lost data | On a terminal, `import` and `delete` refused a damaged database, and with `--json` asked nothing |
| [data_version_misses_import](data_version_misses_import.md) | wrong answer | Data_version stayed the same across an import that changed every row |
| [dead_heralds_delay_news](dead_heralds_delay_news.md) | a slow failover | Four dead heralds in a row held news up for two seconds |
| [dead_sealer_replaced_late](dead_sealer_replaced_late.md) | hang (P5) | If the survivor of a split vanishes on a slow bucket, the sealed node serves after 21 to 23 s |
| [deep_where_overflows](deep_where_overflows.md) | security, crash | A read-only token overflowed a fiber's stack |
| [deferral_outlives_transaction](deferral_outlives_transaction.md) | wrong answer | Foreign keys stayed deferred after a lost transaction |
| [delta_channel_race](delta_channel_race.md) | wrong answer | A refused LangGraph run's write showed in another run's `DeltaChannel` |
| [dev_cannot_open_format_1](dev_cannot_open_format_1.md) | broken promise | `roost dev` could not open the folder that a release of format 1 left |
| [drill_command_refused](drill_command_refused.md) | documentation | The manual's restore drill could not be followed |
| [drizzle_column](drizzle_column.md) | lost data | `drizzle-kit push` deleted every child row, and printed that all was well |
| [drop_hides_violation](drop_hides_violation.md) | wrong answer | Dropping two tables let a broken foreign key commit |
| [drop_keeps_violations](drop_keeps_violations.md) | wrong error | The `DROP` of a parent left its own rows' deferred violations counted |
| [drop_misses_its_row](drop_misses_its_row.md) | security, lost data | An imported file let SQL write any bytes to a search table's inner tables |
| [dry_run_blocks_cascades](dry_run_blocks_cascades.md) | broken promise | A dry run left an unused `OFF` in every database |
| [dry_run_skips_deferred_key](dry_run_skips_deferred_key.md) | misleading report | A dry run passed a script whose last `COMMIT` fails |
| [dump_refused_for_sound_ids](dump_refused_for_sound_ids.md) | a needless refusal | A dump was refused although its search ids were a key that it keeps |
| [dump_shifts_rows_from_zero](dump_shifts_rows_from_zero.md) | wrong answer | An import missed that a dump had moved every row up by one |
| [dump_shifts_rtree](dump_shifts_rtree.md) | wrong answer | An imported dump renumbered the rows behind an R-tree |
| [dump_shifts_search_rows](dump_shifts_search_rows.md) | wrong answer | After a dump and an import, a search found rows that did not match |
| [dump_shifts_unchecked_search](dump_shifts_unchecked_search.md) | wrong answer | An imported dump searched the wrong rows |
| [dump_shifts_viewed_rows](dump_shifts_viewed_rows.md) | wrong answer | An import misses that a dump has renumbered the rows behind a view |
| [edit_doubles_message_with_no_id](edit_doubles_message_with_no_id.md) | wrong answer | An edit that writes the state back doubles a `Command`'s message |
| [edit_misplaces_answer](edit_misplaces_answer.md) | wrong answer | After an edit, an answer goes to an earlier question, or is dropped |
| [edit_revives_unsaved_question](edit_revives_unsaved_question.md) | wrong answer | After an edit or a prune, an answer went to a dead run's question |
| [edit_skips_remembering_subgraph](edit_skips_remembering_subgraph.md) | wrong answer | After an edit, a subgraph that remembers gave its previous result |
| [edit_then_answer_by_id_doubles_update](edit_then_answer_by_id_doubles_update.md) | wrong answer | An update that is sent again after an edit counts twice |
| [edited_subgraph_gives_yes_to_refused_question](edited_subgraph_gives_yes_to_refused_question.md) | wrong answer | After an edit, an answer went to a question that had been refused |
| [edited_subgraph_steals_answer](edited_subgraph_steals_answer.md) | wrong answer | An edited subgraph took the answer to its neighbour's question |
| [edited_subgraph_takes_old_yes](edited_subgraph_takes_old_yes.md) | wrong answer | After an edit, a subgraph gave an earlier answer to its next question |
| [empty_commit_txid_newer_than_rows](empty_commit_txid_newer_than_rows.md) | wrong answer | A write that changed nothing named a later state than its rows |
| [empty_temp_expires](empty_temp_expires.md) | broken promise (D17) | A stream with no TEMP object left was told that it had lost some |
| [encrypted_compaction_revives_cleared](encrypted_compaction_revives_cleared.md) | lost data (an acknowledged removal) | The runner's summary brought back a cleared conversation |
| [ended_off_blocks_cascades](ended_off_blocks_cascades.md) | other broken promise | A migration that failed once leaves cascades refused |
| [endpoint_variable_stops_restore](endpoint_variable_stops_restore.md) | broken promise | `roost backup restore` could not run with `ROOST_ENDPOINT` set |
| [epoch_goes_back](epoch_goes_back.md) | wrong answer | A database that was restored twice could get a lower epoch and txid |
| [equal_command_is_dropped](equal_command_is_dropped.md) | lost data | A `Command` was dropped if an equal one had succeeded in its step |
| [error_echo](error_echo.md) | security, crash | Unread errors that quoted their requests filled a node |
| [escaped_text_memory](escaped_text_memory.md) | security, crash | A reply took six times a text before anyone was asked |
| [expired_items_hide_removal](expired_items_hide_removal.md) | wrong answer | A compaction brought back a removed turn |
| [expired_seal_lets_owner_back](expired_seal_lets_owner_back.md) | lost data | A replaced owner acknowledged writes once its seals had expired |
| [expired_span_called_lost](expired_span_called_lost.md) | false alarm | A node logged that history was lost, of a span that had expired |
| [expired_token_is_kept](expired_token_is_kept.md) | other broken promise | A node kept credentials that the store refused |
| [export_from_bucket_gives_up](export_from_bucket_gives_up.md) | other broken promise | A command gave up on a sound bucket after 5 s |
| [export_never_ends](export_never_ends.md) | hang | Beside a busy node, `export --bucket` and `verify` could read its log for ever |
| [export_outgrows_quota](export_outgrows_quota.md) | lost data | An export with a search index was too large to be imported again |
| [exports_keep_history](exports_keep_history.md) | broken promise | Exports that followed each other kept deleted rows for an hour |
| [failed_alter_hides_index](failed_alter_hides_index.md) | wrong answer | A failed `ALTER COLUMN` hid a unique index from its stream (fixed, before any release had it) |
| [failed_batch_applies](failed_batch_applies.md) | wrong answer | A batch was reported as rolled back, and an earlier copy of it then committed |
| [failed_command_blocks_cascades](failed_command_blocks_cascades.md) | lasting refusals | A failed `roost sql` left its caller's cascades refused |
| [failed_listings_hold_a_database](failed_listings_hold_a_database.md) | hang (P5) | A node whose listings failed kept a database waiting, and did not hand over |
| [failed_query_writes](failed_query_writes.md) | broken promise | A query of an R-tree with a wrong column ended another stream's transaction |
| [failed_release](failed_release.md) | lost data | After a RELEASE had failed, the rest of its transaction was committed alone |
| [failed_run_starts_queued_nodes](failed_run_starts_queued_nodes.md) | wrong answer | A Python run started queued nodes after its `Conflict` |
| [failed_save_looks_idle](failed_save_looks_idle.md) | wrong answer | A thread was idle though its tool had run unsaved |
| [failed_script_splits_transaction](failed_script_splits_transaction.md) | lost data | Half a transaction committed, with npm's `libsql` |
| [failover_moves_commits_twice](failover_moves_commits_twice.md) | hang | On a narrow link, a database with large recent commits is back too late |
| [false_corruption](false_corruption.md) | wrong answer | Integrity_check called a sound FTS5 table corrupt |
| [fast_clock_drops_revocations](fast_clock_drops_revocations.md) | security | An edit through a node with a fast clock revived tokens |
| [feed_misses_change_at_upgrade](feed_misses_change_at_upgrade.md) | wrong answer | The feed missed deletions and imports that came just after an upgrade |
| [fence_outlasts_table_swap](fence_outlasts_table_swap.md) | wrong answer | A timer's fence held after the timer was set again in a table with another name |
| [first_forks_queue_on_marker](first_forks_queue_on_marker.md) | hang | A burst of a template's first forks was mostly refused |
| [first_write_after_upgrade_has_no_before](first_write_after_upgrade_has_no_before.md) | wrong answer | No time could undo a database's first write after an upgrade |
| [fleet_set_over_lost_settings](fleet_set_over_lost_settings.md) | lost data, and security | Changing one setting while `settings` was missing loosened the others |
| [fleet_version_not_raised](fleet_version_not_raised.md) | availability, in a mixed fleet or after a rollback | An earlier build started on a bucket that held objects which it could not read |
| [follower_stalls](follower_stalls.md) | security | While listings hung, a node stopped reading the rules |
| [foreign_crash_file](foreign_crash_file.md) | false refusal | A crash in one fleet got a sender held in another |
| [foreign_object](foreign_object.md) | hang | A stray key stopped a first start, or made `verify` loop |
| [forged_internal_tables](forged_internal_tables.md) | wrong answer | An import took any table that had one of SQLite's own names |
| [forgotten_state](forgotten_state.md) | lost data | A BEGIN, a TEMP table or a setting succeeded although the same pipeline's close dropped it |
| [fork_inherits_held_lock](fork_inherits_held_lock.md) | hang | A forked child could wait for ever |
| [fork_outgrows_its_source](fork_outgrows_its_source.md) | refusal, caused by the fix of fork_guest_reads_deleted_words | A fork with a search table is larger than its source |
| [forked_client](forked_client.md) | security, wrong answer | After a fork, processes shared a connection and took each other's replies |
| [forks_by_time_queue](forks_by_time_queue.md) | needless refusal | A burst of forks at a time gets 429 |
| [format_2_is_weaker](format_2_is_weaker.md) | broken promise (P5, N38) | A fleet of format 2 is slower to fail over on a narrow link |
| [format_version](format_version.md) | wrong answer | A node on an older build's bucket was ready, and called every database damaged |
| [freed_pages_refuse_cleanup](freed_pages_refuse_cleanup.md) | needless refusal | Pages that a commit cut off counted towards its limit |
| [frozen_node_undoes_fleet_set](frozen_node_undoes_fleet_set.md) | security | A frozen node undid settings that an operator had set again |
| [frozen_socket](frozen_socket.md) | lost data | A keyed request that waited in a frozen node was applied again |
| [fts3_stat_unknown](fts3_stat_unknown.md) | wrong answer | An FTS3 table failed a sound statement over a table of settings that was not there |
| [fts4_automerge](fts4_automerge.md) | wrong answer | A full-text table merged its segments by a setting that another stream had rolled back |
| [fts5_counters](fts5_counters.md) | wrong answer | A full-text table told how often other streams had searched it |
| [fts5_locale](fts5_locale.md) | wrong answer | A text with a locale was indexed as a blob if its stream had changed connections |
| [full_disk_stops_exports](full_disk_stops_exports.md) | other broken promise | A full disk stopped the export of a database with a search table |
| [garbage_merges](garbage_merges.md) | crash | Databases that had shrunk took a node past its memory as they fell asleep |
| [garbled_chunks_cached](garbled_chunks_cached.md) | false alarm | A garbled reply was kept on the disk, and the disk was blamed |
| [gc_intents_full](gc_intents_full.md) | hang | Refused imports stopped every tenant's checkpoints on their node |
| [given_up_database](given_up_database.md) | lost data | A failover replayed the old commits of a name that had been given up |
| [google_rule_passes_doctor](google_rule_passes_doctor.md) | other broken promise | `doctor` passed a rule that left old versions for good |
| [grown_object_refused](grown_object_refused.md) | wrong answer | An export was refused for an object that ALTER TABLE had made long |
| [guest_takes_the_streams](guest_takes_the_streams.md) | broken promise | A guest's idle streams got other tenants' transactions refused |
| [h2_resets](h2_resets.md) | security, crash | One connection with no token filled a node with unread resets |
| [half_failing_route](half_failing_route.md) | hang | A node that lost six reads in ten kept its databases, and they waited for a minute |
| [half_parsed_schema_kept](half_parsed_schema_kept.md) | wrong answer | A sound database was called corrupt for the rest of a transaction |
| [half_saved_answer_approves_all](half_saved_answer_approves_all.md) | wrong answer | A stored answer that named no question approved the next one |
| [half_transaction](half_transaction.md) | lost data | After `ON CONFLICT ROLLBACK`, the rest of a Python transaction committed statement by statement |
| [handled_cert_error_denies_write](handled_cert_error_denies_write.md) | wrong answer | The caller's own certificate error made a write pass for unsent |
| [heads_refused_at_once](heads_refused_at_once.md) | wasted work under overload | A request with no memory for its head got 429 without the usual delay |
| [heap_disclosure](heap_disclosure.md) | security | `concat()` in a UTF-16 database returned other tenants' rows |
| [history_begins_late](history_begins_late.md) | refusal | After an upgrade, a state within the retention was refused |
| [history_lags_after_upgrade](history_lags_after_upgrade.md) | wrong answer | Just after `roost upgrade`, a history named an old `txid` as the newest |
| [history_names_an_expired_state](history_names_an_expired_state.md) | wrong answer | `roost history` could name as the oldest a state that then got 410 |
| [hoarder_cannot_be_read](hoarder_cannot_be_read.md) | broken promise | A sleeping database with large kept replies was refused even a read |
| [hole_passes_for_the_end](hole_passes_for_the_end.md) | lost data | 32 removed segments in a row ended a log without an error, though later ones named them |
| [hot_database_starved](hot_database_starved.md) | hang | A hot database took no write beside its tenant's other databases |
| [idle_at_the_gate](idle_at_the_gate.md) | broken promise (D16) | A stall of the bucket ended a transaction as idle while the node held its reply |
| [idle_drop_applies](idle_drop_applies.md) | lost data | A DROP ... IF EXISTS that found nothing bound no key, and a late copy dropped what was made since |
| [idle_sockets_are_a_backlog](idle_sockets_are_a_backlog.md) | availability, of that tenant alone | A node took more of a tenant's WebSockets than it would run requests for |
| [idle_sockets_fill_the_node](idle_sockets_fill_the_node.md) | broken promise (P6) | The idle WebSockets of twenty tenants got another refused |
| [ignored_on_lifts_off](ignored_on_lifts_off.md) | lost data | An `ON` that SQLite ignored ended an earlier `OFF` |
| [import_after_lost_segment_drops_states](import_after_lost_segment_drops_states.md) | lost data | An import after a lost segment drops sound states |
| [import_applies_after_its_504](import_applies_after_its_504.md) | lost data | An import that was told 504 applied afterwards, and erased an acknowledged write |
| [import_drops_objects](import_drops_objects.md) | lost data | An import left out a table, or renumbered its rows, and said nothing |
| [import_outlasts_key](import_outlasts_key.md) | lost data | A slow copy of an import applied again, and erased later writes |
| [import_over_damage_drops_history](import_over_damage_drops_history.md) | lost history | An import over a damaged database dropped its sound earlier states |
| [import_schema_memory](import_schema_memory.md) | crash | An import of 1 MB took a node far past its memory |
| [import_skips_unreadable_wal](import_skips_unreadable_wal.md) | lost data | An import dropped the commits in a WAL file that it could not read |
| [import_takes_failed_dump](import_takes_failed_dump.md) | lost data | An import left a table out, and exited 0 |
| [import_turns_on_cascades](import_turns_on_cascades.md) | missing warning | An import did not say that its file's cascades would now fire |
| [import_undecodable_row](import_undecodable_row.md) | wrong answer | A file with a row that cannot be decoded was imported |
| [import_without_its_wal](import_without_its_wal.md) | lost data (the source file keeps it) | An import of a file that is open in WAL mode leaves out its latest commits |
| [imports_starve](imports_starve.md) | broken promise (a transfer's buffers "only save time") | Many imports at once took half a minute, and got each other refused |
| [inner_release_refused](inner_release_refused.md) | needless refusal | After a parent was dropped, an inner `RELEASE` failed for a violation that was mended later |
| [inner_table_as_parent](inner_table_as_parent.md) | lost data, wrong answer | A foreign key to an inner table corrupted a full-text index, and made exports that were refused |
| [job_applies_again](job_applies_again.md) | lost data | A second run of a job dropped a table that a later job had made |
| [job_cannot_free_full_tenant](job_cannot_free_full_tenant.md) | needless refusal | A job could not delete the rows of a tenant at its quota |
| [job_commit_skips_deferred_key](job_commit_skips_deferred_key.md) | wrong answer | A job's script ran on past a `COMMIT` that SQLite refuses |
| [job_commits_cut_script](job_commits_cut_script.md) | lost data | `roost sql --prefix` committed a script that was cut short |
| [job_commits_deferred_violation](job_commits_deferred_violation.md) | lost data | A job committed a broken foreign key that its script's `COMMIT` would have refused |
| [job_drop_does_not_cascade](job_drop_does_not_cascade.md) | wrong answer | A job left orphans where a file deletes them |
| [job_drops_statement](job_drops_statement.md) | lost data | A job dropped the statement behind a `BEGIN` with no semicolon |
| [job_failed_but_applied](job_failed_but_applied.md) | wrong answer | A job printed FAILED for a database that it had changed |
| [job_heeds_ignored_on](job_heeds_ignored_on.md) | lost data | A job let an `ON` inside the script's transaction end its `OFF` |
| [job_ignores_foreign_keys_off](job_ignores_foreign_keys_off.md) | wrong answer | A job ignored its script's `PRAGMA foreign_keys` |
| [job_in_deploy_drops_children](job_in_deploy_drops_children.md) | lost data | Amid a rolling upgrade, a job's rebuild deleted child rows |
| [job_in_deploy_lifts_restrict](job_in_deploy_lifts_restrict.md) | lost data | Amid a rolling upgrade, a job deleted rows that `RESTRICT` protects |
| [job_lifts_restrict](job_lifts_restrict.md) | lost data | A job replaced a parent that `ON DELETE RESTRICT` protects |
| [job_marks_for_temp_table](job_marks_for_temp_table.md) | wrong answer | A report with a TEMP view printed rows only once |
| [job_mended_key_hides_orphans](job_mended_key_hides_orphans.md) | wrong answer, and a regression from `0629eded`, which refused the job with "foreign key mismatch" | A job that mends a malformed key could leave new orphans |
| [job_rebuild_before_index_refused](job_rebuild_before_index_refused.md) | needless refusal | A job refused a rebuild whose unique index came after the rename |
| [job_recreates_or_skips](job_recreates_or_skips.md) | wrong answer | A job brought a deleted database back |
| [job_refuses_deferred_rekey](job_refuses_deferred_rekey.md) | needless refusal | A job refused a rebuild whose children were mended later |
| [job_refuses_drizzle_migration](job_refuses_drizzle_migration.md) | wrong error, lost data | A job refused a migration that rebuilds two tables (fixed, before any release had it) |
| [job_refuses_prisma_backfill](job_refuses_prisma_backfill.md) | a needless refusal | A job refused a rebuild that copies rows with no parent yet |
| [job_rename_hides_orphans](job_rename_hides_orphans.md) | wrong answer | A job that rebuilt a parent and then renamed it committed orphans |
| [job_vacuum_revives_deleted](job_vacuum_revives_deleted.md) | wrong answer | A `VACUUM` of many databases brought a deleted one back |
| [joined_retry_hangs](joined_retry_hangs.md) | hang | A repeat that waited for its first copy got 504 in place of a refusal |
| [joiner_misses_edit](joiner_misses_edit.md) | security | A node that was starting during a revocation admitted the token for 5 s |
| [js_aborted_run_refuses_next_turn](js_aborted_run_refuses_next_turn.md) | a needless refusal | After an abort, the only worker's next turn got `Conflict` |
| [js_aborted_subgraph_refuses_next_turn](js_aborted_subgraph_refuses_next_turn.md) | broken promise | An aborted run's saves landed after the next turn's read, or after `deleteThread` |
| [js_agent_acts_on_unsaved_result](js_agent_acts_on_unsaved_result.md) | lost data | Task results and streamed state came before their saves |
| [js_answer_by_id_lost](js_answer_by_id_lost.md) | broken promise (N68) | An approval by interrupt id did not outlive its worker |
| [js_breakpoint_update_erased](js_breakpoint_update_erased.md) | lost data | A `Command`'s update erased the one that was sent to an earlier breakpoint |
| [js_bulk_update_hides_run](js_bulk_update_hides_run.md) | lost data | A step of `bulkUpdateState` hid another worker's turn |
| [js_bytes_edit_lost](js_bytes_edit_lost.md) | lost data | An edit to a `Uint8Array` was never saved |
| [js_command_rewrites_past](js_command_rewrites_past.md) | wrong answer | A `Command` to an earlier checkpoint changed a finished run's state |
| [js_commonjs_has_no_gate](js_commonjs_has_no_gate.md) | wrong answer | In CommonJS, no run waited for its saves |
| [js_default_is_never_saved](js_default_is_never_saved.md) | lost data | A node acted on a field's default, which was never stored |
| [js_edit_forgets_answer](js_edit_forgets_answer.md) | wrong answer | After an edit, a `Command` that was sent again counted twice and approved another question |
| [js_edit_gives_yes_to_refused_subgraph](js_edit_gives_yes_to_refused_subgraph.md) | wrong answer | After an edit, a plain "yes" went to a subgraph's question that had "no" |
| [js_failure_spreads_to_threads](js_failure_spreads_to_threads.md) | wrong answer | One run's `Conflict` failed every later run of the process |
| [js_finished_thread_update_erased](js_finished_thread_update_erased.md) | lost data | A second `Command` to a finished thread erased the first one's update |
| [js_given_up_attempt_goes_on](js_given_up_attempt_goes_on.md) | wrong answer | An attempt that had timed out went on to pay |
| [js_import_cut_while_moving](js_import_cut_while_moving.md) | broken promise | A slow import was cut off while it made progress |
| [js_large_integer_sent_as_real](js_large_integer_sent_as_real.md) | wrong answer | TypeScript sent a whole number of 2⁵³ or more as a `REAL` |
| [js_late_answer_erases_first_update](js_late_answer_erases_first_update.md) | lost data | A late answer's update replaced that of the answer which counted |
| [js_late_commands_pass_for_one](js_late_commands_pass_for_one.md) | lost data | The same edit of another message was dropped as a repeat |
| [js_late_turn_joins_its_run](js_late_turn_joins_its_run.md) | broken promise | A turn that a node's promise began after its run joined that run |
| [js_latest_command_loses](js_latest_command_loses.md) | wrong answer | A repeated `Command` lost to the one before it |
| [js_minifier_renames_errors](js_minifier_renames_errors.md) | broken promise | In a minified bundle, an error's `name` was wrong |
| [js_parallel_subgraphs_conflict](js_parallel_subgraphs_conflict.md) | broken promise (N69) | Two subgraphs of one run conflicted |
| [js_queued_subgraph_conflict](js_queued_subgraph_conflict.md) | wrong answer | A subgraph that waited in a queue conflicted with its parent |
| [js_refused_update_applies](js_refused_update_applies.md) | wrong answer | A refused `updateState` left its writes |
| [js_resent_update_counts_twice](js_resent_update_counts_twice.md) | wrong answer | A `Command` that was sent again added its update twice |
| [js_restore_in_run](js_restore_in_run.md) | lost data | A restore in a LangGraph.js run left its thread unreadable |
| [js_retried_command_counts_twice](js_retried_command_counts_twice.md) | wrong answer | A `Command` with a message counted twice when it was retried |
| [js_second_update_not_saved](js_second_update_not_saved.md) | lost data | A node acted on an update that the saver had dropped |
| [js_second_update_wedges_thread](js_second_update_wedges_thread.md) | broken promise | A second answer that set the same field failed, and was saved (fixed, and never released) |
| [js_shared_signal_keeps_runs](js_shared_signal_keeps_runs.md) | other | A long-lived `AbortSignal` kept every finished run in memory |
| [js_slow_clock_branch_hidden](js_slow_clock_branch_hidden.md) | wrong answer | A slow clock's branch was acknowledged and never shown |
| [js_stall_multiplies_node](js_stall_multiplies_node.md) | wrong answer | A stall made a node with a timeout run three times |
| [js_streamed_config_joins_run](js_streamed_config_joins_run.md) | wrong answer | Two resumptions from a streamed checkpoint both paid |
| [js_subagent_tool_starts_after_abort](js_subagent_tool_starts_after_abort.md) | wrong answer | A tool started in a subagent after its run was aborted |
| [js_task_error_replaced](js_task_error_replaced.md) | wrong answer | A task's error reached its caller as an abort |
| [js_task_takes_answer_for_unshown_question](js_task_takes_answer_for_unshown_question.md) | wrong answer | A task's question, which nobody had seen, took a plain answer |
| [js_transaction_outlives_rollback](js_transaction_outlives_rollback.md) | wrong answer | Half of an `@libsql/client` transaction committed after a trigger had rolled it back |
| [js_unsaved_subgraph_outlives_lease](js_unsaved_subgraph_outlives_lease.md) | broken promise | A replaced worker went on with a subgraph that is never saved |
| [js_update_after_overwrite_is_dropped](js_update_after_overwrite_is_dropped.md) | lost data | After one `Command`'s `Overwrite`, later additions were dropped |
| [js_yes_to_neighbour_replaces_a_no](js_yes_to_neighbour_replaces_a_no.md) | wrong answer | A plain answer to one question replaced another's |
| [keyed_write_dropped_at_owner](keyed_write_dropped_at_owner.md) | hang | A keyed write was dropped when its client hung up on the owner itself |
| [keyed_write_dropped_unclosed](keyed_write_dropped_unclosed.md) | other broken promise | A keyed write that left its stream open was dropped when its client hung up |
| [killed_backup_called_damaged](killed_backup_called_damaged.md) | false report of damage (D117, D57) | `verify` found damage in a backup whose last run had been killed |
| [killed_backup_loses_rotation](killed_backup_loses_rotation.md) | lost data | A killed backup lacked contents that had moved between two names in use |
| [killed_backup_pages_for_damage](killed_backup_pages_for_damage.md) | a false alarm | A fleet that was restored after a killed run reported damage |
| [knex_rebuild_deletes_children](knex_rebuild_deletes_children.md) | lost data | Knex's `dropColumn` deleted every child row |
| [labelled_keys_file_stops_node](labelled_keys_file_stops_node.md) | broken promise | A label in the file of keys stopped an upgraded node |
| [large_history](large_history.md) | hang | A history of over 32 MiB was acknowledged and could never be read |
| [large_messages_hang](large_messages_hang.md) | hang | A node that only large messages did not reach kept its databases |
| [large_repeat_never_answered](large_repeat_never_answered.md) | hang | The repeat of a very large request got 504 every time |
| [largest_requests](largest_requests.md) | broken promise | On a small node, a value of 15 MiB got 429 however often it was sent |
| [late_answer_empties_thread](late_answer_empties_thread.md) | lost data | After a prune, a repeated answer to a subgraph emptied its LangGraph thread |
| [late_answer_passes_breakpoint](late_answer_passes_breakpoint.md) | wrong answer | The answer to a question that the thread had left passed a breakpoint |
| [late_import_misses_its_key](late_import_misses_its_key.md) | lost data | A slow copy of an import that arrived just in time applied again |
| [late_rule_change](late_rule_change.md) | security | A late copy of `roost tenant resume` undid a later suspension |
| [leaping_clock_dates_commit_late](leaping_clock_dates_commit_late.md) | wrong answer | A jump of a node's steady clock dates its last commits late, and no time is refused |
| [leaping_clock_deletes_as_idle](leaping_clock_deletes_as_idle.md) | lost data | A jump of a node's steady clock gets new databases deleted as idle |
| [leaping_clock_ends_keys](leaping_clock_ends_keys.md) | wrong answer | A jump of a node's steady clock ends keys that are seconds old |
| [leaping_clock_hides_dead_run](leaping_clock_hides_dead_run.md) | broken promise | A lease that was granted as its node's clocks leapt did not come due |
| [libsql_function_edges](libsql_function_edges.md) | wrong answer | Three small wrong answers of the functions from libSQL |
| [like_poison](like_poison.md) | security, wrong answer, lost data | One tenant's pragma changed what LIKE matched in every database of the node |
| [like_poison_by_memory](like_poison_by_memory.md) | security, wrong answer, lost data | A failed allocation changed what LIKE matched in every database of the node |
| [limit_orphans_tool_output](limit_orphans_tool_output.md) | broken promise (D93) | A limit gave the model a tool's output without its call |
| [limit_passes_for_whole_history](limit_passes_for_whole_history.md) | lost data | A summary of a limited view replaced the whole session |
| [listing_is_no_look](listing_is_no_look.md) | wrong answer | After a deletion's 504 the listing still had the database, and then the deletion landed |
| [listing_outlasts_20_s](listing_outlasts_20_s.md) | other broken promise | A listing took 28 s to fail |
| [long_lease_stops_salvage](long_lease_stops_salvage.md) | hang | With a long `--lease`, a database whose term's record was lost could never be replaced |
| [long_listing_stops_deletions](long_listing_stops_deletions.md) | hang | A long listing stopped a node's garbage collector |
| [long_numbers](long_numbers.md) | hang | Reading long texts as numbers could not be paused or stopped |
| [long_paths](long_paths.md) | security, crash | The URLs of requests that waited were charged to nobody |
| [long_wait_is_cut](long_wait_is_cut.md) | other broken promise | A wait of five minutes lost its connection after four |
| [look_does_not_settle_a_504](look_does_not_settle_a_504.md) | wrong answer | A look missed a change that landed after its 504 |
| [lost_data_folder_stops_transfers](lost_data_folder_stops_transfers.md) | other broken promise | Imports failed for good once `--data` was removed |
| [lost_policy](lost_policy.md) | security | If `policy` was lost while no node ran, every revoked token worked again |
| [lost_registration_keeps_nodes_out](lost_registration_keeps_nodes_out.md) | hang | A new node could not serve once the objects under `peers/` were removed |
| [lost_replies_excuse_an_owner](lost_replies_excuse_an_owner.md) | broken promise (P5) | An owner that was cut off from the bucket was not replaced while the bucket lost replies |
| [lost_transaction_commits](lost_transaction_commits.md) | wrong answer | The Python client called a transaction lost, and it committed |
| [manual_compaction](manual_compaction.md) | lost data | `run_compaction` erased a turn that another worker had just added |
| [many_tenants](many_tenants.md) | broken promise (P6) | Beside 180 greedy tenants, a calm one was refused far within its share |
| [merge_outgrows_node](merge_outgrows_node.md) | crash | Every checkpoint of a large database rewrote most of it in memory |
| [messages_stream_shows_unsaved](messages_stream_shows_unsaved.md) | wrong answer | A stream of messages showed a result that was never saved |
| [misplaced_txid_ignored](misplaced_txid_ignored.md) | lost data | A condition in the wrong place was ignored |
| [module_overlooks_failure](module_overlooks_failure.md) | wrong answer | A DELETE that was short of memory succeeded, and corrupted a search index |
| [move_loses_temp](move_loses_temp.md) | broken promise | A handover gave a stream with TEMP tables an error, though moves promise none |
| [moved_level_erases_index](moved_level_erases_index.md) | lost data, crash | An `INSERT` into a large FTS4 table corrupted its index, or ended the node (fixed, before any release had it) |
| [name_runs_as_sql](name_runs_as_sql.md) | security | Dropping an FTS4 table ran SQL that was hidden in its name |
| [named_parameters_never_stop](named_parameters_never_stop.md) | hang | Binding thousands of named arguments could not be paused or stopped |
| [needless_cell](needless_cell.md) | lost data, hang | One bit in the label of an old segment stopped all of a dead node's databases |
| [negative_limit_hides_session](negative_limit_hides_session.md) | lost data | A limit of -1 hid the whole session |
| [neighbours_refused](neighbours_refused.md) | broken promise (P6) | Beside greedy tenants, a calm tenant's small commits got 429 |
| [nested_lease_drops_fence](nested_lease_drops_fence.md) | lost data | A second fence silently replaced a handle's first |
| [nested_saves_count_in_timeout](nested_saves_count_in_timeout.md) | wrong answer | A stall timed out the node that called a task or a subgraph |
| [new_answer_gets_old_results](new_answer_gets_old_results.md) | wrong answer | A new answer was given what tasks had done for the old one |
| [new_secret_hides_databases](new_secret_hides_databases.md) | wrong answer | Replacing an upgraded fleet's secret made every database look empty |
| [ninth_database](ninth_database.md) | broken promise (D73) | A raise that came after a deletion let a tenant past its limit on databases |
| [no_after_a_later_error_is_taken_for_yes](no_after_a_later_error_is_taken_for_yes.md) | wrong answer | A "no" to a question that a task or a subgraph has left is dropped |
| [no_after_an_error_is_taken_for_yes](no_after_an_error_is_taken_for_yes.md) | wrong answer | After a node's error, another answer to its question was dropped |
| [npm_savepoint_script_autocommits](npm_savepoint_script_autocommits.md) | wrong answer | A script's savepoint was dropped, and later writes committed by themselves |
| [old_loan_defeats_backup_order](old_loan_defeats_backup_order.md) | lost data | A killed backup lacks contents that were renamed onto a name with an old loan |
| [old_schema](old_schema.md) | wrong answer | A stream that kept its connection was described and refused by a schema that had been changed |
| [old_snapshot_invents_a_lapse](old_snapshot_invents_a_lapse.md) | wrong answer | An old snapshot called a released lease lapsed |
| [old_thread_skips_approved_tools](old_thread_skips_approved_tools.md) | wrong answer | On an older thread, an approved tool gets its sibling's result |
| [older_answer_replaces_newer](older_answer_replaces_newer.md) | wrong answer | `invoke(None)` replaced an earlier saver's newer answer with an older one |
| [older_build_overwrites](older_build_overwrites.md) | lost data | A node of an older build misread newer records, and wrote over them |
| [older_node_locked_out](older_node_locked_out.md) | hang | In a deploy, the last node of the earlier release could be shut out for good |
| [older_owner_trusts_its_lease](older_owner_trusts_its_lease.md) | wrong answer (D10) | An earlier release's owner describes a database on the word of its clock |
| [older_policy_undoes_edit](older_policy_undoes_edit.md) | security, lost data | A revocation through a node that had started from an older `policy` was acknowledged and then undone |
| [older_repair_forgets_keys](older_repair_forgets_keys.md) | wrong answer | A keyed write applied twice after the repair of a record that was set back |
| [older_term_forgets_heirs](older_term_forgets_heirs.md) | lost data | Inherited databases were served without their heir's commits |
| [one_keyless_node_opens_the_fleet](one_keyless_node_opens_the_fleet.md) | security | One node without `--keys` made anyone an admin |
| [one_slow_begin_marks_all](one_slow_begin_marks_all.md) | false refusal (D12) | On a starved machine, a busy database's transactions get 429 as slow requests |
| [open_batch_applies](open_batch_applies.md) | wrong answer | A batch left its transaction open and was rolled back, and a late copy of it committed |
| [open_transaction_called_done](open_transaction_called_done.md) | lost data | A script that an older owner rolled back exited 0 |
| [operators_outgrow_the_node](operators_outgrow_the_node.md) | crash, security | Thousands of an admin token's requests took a node to four times its `--memory-mb` |
| [orphan_subgraph_takes_approval](orphan_subgraph_takes_approval.md) | wrong answer | A dead run's subgraph took the approval of an earlier question |
| [other_threads_graph_outlives_lease](other_threads_graph_outlives_lease.md) | broken promise | A replaced worker went on with a sub-agent that had another thread |
| [others_edit_refuses_answer](others_edit_refuses_answer.md) | needless refusal | An edit in place by a task or a neighbour refused every answer |
| [overtaken_interrupt](overtaken_interrupt.md) | lost data | A LangGraph run that ended in an interrupt was acknowledged though another had overtaken it |
| [overtaken_subgraph_takes_approval](overtaken_subgraph_takes_approval.md) | lost data | A refused run's subgraph took another run's approval |
| [overtaken_tasks_go_on](overtaken_tasks_go_on.md) | broken promise (N66) | An overtaken run went on starting tasks |
| [overwrite_sum_keeps_its_wrapper](overwrite_sum_keeps_its_wrapper.md) | wrong answer | An addition after an `Overwrite` stored a corrupt value |
| [own_commit_denied](own_commit_denied.md) | wrong answer | The Python client said that nothing was applied, after a COMMIT of the caller's own |
| [owner_taken_for_gone](owner_taken_for_gone.md) | lost data | A database whose log could not be read was replaced behind a living owner |
| [paced_backup_gives_up](paced_backup_gives_up.md) | broken promise | A backup at a low rate left sound databases out |
| [padding_fills_the_link](padding_fills_the_link.md) | other promise | A tenant's large requests got a sound node sealed, if its link to its peers was full |
| [paged_read_never_fits](paged_read_never_fits.md) | broken promise (D92) | A small node could never give a large session |
| [paused_with_unpaid_memory](paused_with_unpaid_memory.md) | crash | Requests waited for a thread with megabytes that nobody had paid for |
| [peer_room](peer_room.md) | hang | One tenant's large requests got a healthy node sealed |
| [pending_writes_lost](pending_writes_lost.md) | lost data | A LangGraph run's acknowledged answer or update was lost to another worker's |
| [pinned_buffers](pinned_buffers.md) | security, crash | A byte that HTTP/2 kept held on to the whole buffer that it was read into |
| [policy_denied](policy_denied.md) | security | A node that could not read `policy` as it started admitted revoked tokens |
| [pragma_value_misread](pragma_value_misread.md) | broken promise | `foreign_keys = 1.0` counted as `OFF` |
| [pragmas_tell](pragmas_tell.md) | wrong answer | Another stream's read changed what module_list showed and what optimize committed |
| [probe_believes_one_read](probe_believes_one_read.md) | wrong answer | One bad read made a node say that its bucket had no conditional writes |
| [proxy_cut_by_two_tokens](proxy_cut_by_two_tokens.md) | one tenant harms another | The holder of two tenants' tokens could get a proxy's connection cut |
| [proxy_repeat_refused](proxy_repeat_refused.md) | wrong answer | Behind a proxy that retries, our clients said "nothing was applied" of a write that was |
| [proxy_taken_for_a_node](proxy_taken_for_a_node.md) | lost data, wrong answer | Our clients believed answers that a proxy had made up or cut short |
| [prune_after_restore](prune_after_restore.md) | lost data | A prune emptied a LangGraph thread that had just been restored |
| [prune_at_breakpoint_forgets_command](prune_at_breakpoint_forgets_command.md) | wrong answer | After an edit at a breakpoint and a prune, a copy stored its update again |
| [prune_called_unexecuted](prune_called_unexecuted.md) | wrong answer | `prune` said that nothing applied after it had pruned some threads |
| [prune_forgets_answers](prune_forgets_answers.md) | wrong answer | A prune dropped what tells a late `Command` from a new one |
| [prune_wipes_a_subgraph](prune_wipes_a_subgraph.md) | lost data | After a prune, going on from the latest checkpoint by its id wiped a subgraph's memory |
| [pruned_ancestors_cut_a_channel](pruned_ancestors_cut_a_channel.md) | wrong answer | After or beside a prune, a LangGraph `DeltaChannel` read back short |
| [pruned_under_its_reader](pruned_under_its_reader.md) | wrong answer | A generation that is pruned while it is read is called damaged |
| [python_import_wal](python_import_wal.md) | lost data | `import_file` left out the rows in a `-wal` file |
| [quarantine_loses_tenant](quarantine_loses_tenant.md) | false refusal | Tokens that named only a scope were quarantined with the operators |
| [quota_forgets_prefix](quota_forgets_prefix.md) | wrong answer | A quota's prefix was acknowledged and dropped |
| [quota_not_measured](quota_not_measured.md) | wrong answer | `roost tenant quota` succeeded without measuring, and the tenant passed its quota |
| [quota_refusal_applies](quota_refusal_applies.md) | lost data, wrong answer | A write or an import that a quota had refused applied later, and erased newer rows |
| [quota_update_lost](quota_update_lost.md) | lost data | `roost tenant quota` undid a limit that another operator had just set |
| [read_behind_commit_is_stale](read_behind_commit_is_stale.md) | wrong answer | A replaced owner gave the old schema behind a COMMIT |
| [read_behind_writers](read_behind_writers.md) | broken promise | A read waited behind 64 waiting writers, and the transaction that waited for it was lost |
| [ready_while_draining](ready_while_draining.md) | other broken promise | `/ready` stayed 200 for over a second after SIGTERM |
| [recount_called_unexecuted](recount_called_unexecuted.md) | wrong answer | `tenant recount` and `doctor` exited 5 after doing some of their work |
| [recount_share](recount_share.md) | fairness between tenants | A tenant's deletions escaped its share of the bucket |
| [recovery_passes_other_threads_breakpoint](recovery_passes_other_threads_breakpoint.md) | wrong answer | A recovery passed the breakpoint of a sub-agent that had another thread |
| [refused_answer_is_kept](refused_answer_is_kept.md) | wrong answer | A node acted on an answer that LangGraph had refused (fixed, and never released) |
| [refused_command_applies](refused_command_applies.md) | wrong answer | A LangGraph `Command` that raised `Conflict` was applied, and answered another question |
| [refused_command_saves_update](refused_command_saves_update.md) | wrong answer | On an older thread, a refused `Command` keeps its update |
| [refused_deletes_stay](refused_deletes_stay.md) | deleted data that stays | Deleted layers stayed for good if deletes were refused until their node ended |
| [refused_deletion_ends_lease](refused_deletion_ends_lease.md) | wrong answer | A deletion that got 404 ended fences and freed leases |
| [refused_deletion_erases_replies](refused_deletion_erases_replies.md) | wrong answer | A deletion that got 404 erased replies and an unused `OFF` |
| [refused_fork_applies](refused_fork_applies.md) | wrong answer | A fork that had got 409 or 404 took effect later |
| [refused_import_called_unknown](refused_import_called_unknown.md) | wrong answer | An import that was refused at once "may have applied" |
| [refused_import_stays](refused_import_stays.md) | a quota that leaks | The layers of a refused import stayed in the bucket |
| [refused_pragma](refused_pragma.md) | wrong answer | A pragma took effect although its request was refused |
| [refused_segment_keeps_rows](refused_segment_keeps_rows.md) | deleted data that stays | Deleted rows stayed in a living node's log, after two refused heartbeats |
| [refused_update_applies](refused_update_applies.md) | wrong answer | A LangGraph update that raised `Conflict` was applied |
| [refused_write_creates](refused_write_creates.md) | wrong answer | A write that its quota refused created the database |
| [refused_write_lifts_off](refused_write_lifts_off.md) | lost data | A refused request ended its caller's unused `OFF` |
| [regexp_splits_character](regexp_splits_character.md) | wrong answer | `\B` matched between the bytes of one character |
| [remembered_replies](remembered_replies.md) | broken promise, crash | The last replies of ended streams filled the ledger, and other tenants were refused |
| [remembered_resets](remembered_resets.md) | security, crash | Streams that HTTP/2 had reset took a node past its memory |
| [remembering_subgraph_never_answered](remembering_subgraph_never_answered.md) | hang | A subgraph that remembers, inside an unsaved one, asked for ever |
| [removed_key](removed_key.md) | security, lost data | A token whose key was removed still finished an import and an export |
| [rename_after_off_orphans](rename_after_off_orphans.md) | wrong answer | A rebuild after a lone `OFF` left every child an orphan |
| [repair_from_backup_cuts_history](repair_from_backup_cuts_history.md) | lost history | The manual's repair of a layer destroyed sound history |
| [repaired_record_called_older](repaired_record_called_older.md) | wrong answer | A repaired database answered `DAMAGED` at an earlier owner |
| [repaired_state_has_no_time](repaired_state_has_no_time.md) | wrong answer | No time named the state that an import over damage left |
| [repeat_loses_its_place](repeat_loses_its_place.md) | broken promise | A writer that timed out went to the back of the queue each time that it was sent again |
| [repeat_told_not_executed](repeat_told_not_executed.md) | wrong answer | A repeat of a committed write was told that the request was not executed |
| [repeated_begin_loses_temp](repeated_begin_loses_temp.md) | broken promise (D9, D22) | A BEGIN that was broken off and sent again cost its stream its TEMP tables |
| [repeated_begin_waits_behind_writers](repeated_begin_waits_behind_writers.md) | broken promise | A repeated BEGIN waited behind the writers that waited for it, and its transaction was lost |
| [repeated_id_answers_next_question](repeated_id_answers_next_question.md) | wrong answer | A "yes" that was sent twice by id approved the next question too |
| [repeated_on_applies](repeated_on_applies.md) | lost data | A repeat of a keyed `ON` ended a later `OFF` |
| [repeats_hold_the_threads](repeats_hold_the_threads.md) | hang | 1,500 small repeats stopped a healthy node, and got it sealed |
| [replaced_behind_a_lost_slot](replaced_behind_a_lost_slot.md) | lost data | An owner acknowledged a write to a database that had been deleted |
| [replay_outgrows_node](replay_outgrows_node.md) | other | A successor held seven times the commits that it replayed (fixed, but see replay_exceeds_small_node) |
| [request_heads](request_heads.md) | security, crash | The headers of requests that waited were charged to nobody |
| [resent_command_counts_at_next_step](resent_command_counts_at_next_step.md) | wrong answer | A `Command` by id counted again once its node had ended |
| [restart_ends_upgrade_guard](restart_ends_upgrade_guard.md) | loss (history) | A restart ended the first upgraded node's wait for its peers |
| [restarted_peer_confirms_nothing](restarted_peer_confirms_nothing.md) | wrong answer | A restarted peer's refusal was taken for silence |
| [restore_forgets_off](restore_forgets_off.md) | lost data | A restore or an import forgot an unused `OFF` |
| [restore_in_run_cuts_delta](restore_in_run_cuts_delta.md) | lost data | A restore took a run's write, and the run succeeded |
| [restore_never_fits](restore_never_fits.md) | broken promise (D113) | A small node answers 429 for ever to a restore of a database that it wrote |
| [restore_undoes_key_tables](restore_undoes_key_tables.md) | broken promise (P5) | After a restore or an import, a smaller successor took no write for minutes |
| [restored_epoch_is_lower](restored_epoch_is_lower.md) | wrong answer | A restored fleet's epoch could be below the original's |
| [restored_epoch_starts_again](restored_epoch_starts_again.md) | wrong answer | In a restored fleet, a newer database's `roost_epoch()` began again at 1 |
| [restored_quota_counts_ghosts](restored_quota_counts_ghosts.md) | broken promise | A restored tenant was refused for databases that it did not have |
| [resumed_job_flags_the_middle](resumed_job_flags_the_middle.md) | wrong answer | After several resumptions, a rerun of a job was skipped and exited 0 |
| [resumed_job_keeps_flags](resumed_job_keeps_flags.md) | wrong answer | The run after a resumed job was skipped, and exited 0 |
| [retry_repeats_task_after_edit](retry_repeats_task_after_edit.md) | wrong answer | A retry ran a finished task again if its node had edited the state since |
| [retry_shifts_task_results](retry_shifts_task_results.md) | wrong answer | After a node's retry, a later call of a task gets an earlier call's result |
| [returning_rollback_autocommits](returning_rollback_autocommits.md) | wrong answer | After a `RETURNING` statement had rolled back, Python's later writes committed at once |
| [returning_uses_up_off](returning_uses_up_off.md) | lost data | A cascade ran after an `OFF`, with npm's `libsql` |
| [reused_key_applies](reused_key_applies.md) | wrong answer, lost data | A request was refused for reusing a key, and a copy of it applied a minute later |
| [revocation_forestalled](revocation_forestalled.md) | security | A thief revoked its own token first, for a time that had passed |
| [revocation_never_announced](revocation_never_announced.md) | security | A thief with 16,000 changes under way put its revocation off for 99 s |
| [revoked_admin](revoked_admin.md) | security | A revoked admin token undid its own revocation |
| [revoked_token_binds_key](revoked_token_binds_key.md) | broken promise (D77) | A request that was stopped while it waited could still bind its key, or note `foreign_keys` |
| [revoked_token_recounts](revoked_token_recounts.md) | security | A recount went on after its token had been revoked |
| [revoked_token_salvages](revoked_token_salvages.md) | security, lost data | A token deleted a damaged database ten seconds after its revocation had returned |
| [rival_inserts](rival_inserts.md) | refusal | Large requests refused each other, so that none ran |
| [rival_sealers](rival_sealers.md) | hang | On a narrow bucket every node stepped in to rescue a seal, which then never ended |
| [rollback_forgets_key_scope](rollback_forgets_key_scope.md) | wrong answer | After a rollback, an admin was given an agent's reply |
| [route_drops_over_2mb](route_drops_over_2mb.md) | hang | A node whose route swallowed only large writes found itself well |
| [rule_change_repeated](rule_change_repeated.md) | security | A change of the rules applied twice, or applied though it was refused |
| [runaways_near_their_limit](runaways_near_their_limit.md) | hang | Runaways that shared their threads were answered late, or got 504 |
| [s3_dates_round_up](s3_dates_round_up.md) | lost data | A restore to a time dropped earlier writes if the store rounds its dates up |
| [salvage_left_in_doubt](salvage_left_in_doubt.md) | a test that failed with one draw of the simulator's dice | A deletion of a damaged database once ended with its outcome unknown |
| [same_answer_is_refused](same_answer_is_refused.md) | needless refusal | The same answer, sent again after a node's error, got `ANSWER_IN_USE` |
| [same_edit_refuses_answer](same_edit_refuses_answer.md) | needless refusal | A node that makes the same edit in place is refused after an update of that field |
| [saved_keys_file_drops_keys](saved_keys_file_drops_keys.md) | other broken promise | A byte order mark locked every client out |
| [scan_and_writer_deadlock](scan_and_writer_deadlock.md) | hang | Ordinary transactions on a database that had just woken deadlocked |
| [scan_turns_unfair](scan_turns_unfair.md) | hang | One tenant's runaway queries failed every other tenant's cold reads |
| [schema_outlives_rollback](schema_outlives_rollback.md) | lost data | After a failed ALTER TABLE and a rollback, a DELETE emptied another table, and a search index was corrupted |
| [schema_outlives_undone_statement](schema_outlives_undone_statement.md) | lost data | After a failed ADD COLUMN, an UPDATE of that column overwrote another |
| [schema_size_hidden](schema_size_hidden.md) | wrong answer | A request could commit a schema of nearly twice the limit, which no import takes |
| [seal_pack_vanishes](seal_pack_vanishes.md) | hang | A blip as the sealer wrote the last pack held a failover up for a minute |
| [seal_read_stalls](seal_read_stalls.md) | hang | Reads that stopped halfway held a failover up for 40 s |
| [sealed_side_seals_the_survivor](sealed_side_seals_the_survivor.md) | hang (P5) | In a split with no majority, a sealed side rejoins and seals the node that clients reach |
| [search_half_write](search_half_write.md) | lost data | A failed write to a full-text table left its deletions in the transaction |
| [search_syntax_binds_no_key](search_syntax_binds_no_key.md) | wrong answer | A write whose search failed with "syntax error" bound no key |
| [search_table_names](search_table_names.md) | lost data | A full-text table could take a name that made it unusable, or its export unfit to import |
| [search_table_takes_namesake](search_table_takes_namesake.md) | lost data | Dropping a full-text table dropped a client's table too |
| [search_text_in_utf16](search_text_in_utf16.md) | wrong answer | FTS5 stored another text than it had indexed, and the export was refused |
| [second_call_gives_first_result](second_call_gives_first_result.md) | wrong answer | After a resume, a second task's call of a subgraph gave the first call's result |
| [second_cancel_skips_the_wait](second_cancel_skips_the_wait.md) | broken promise | A run that was cancelled again returned before its saves |
| [second_restart_fills_rings](second_restart_fills_rings.md) | broken promise (P5) | On a small budget, a second restart keeps the fleet down for over 20 s |
| [second_update_in_python](second_update_in_python.md) | wrong answer | A `Command` that was sent again counted twice, or made its thread unreadable |
| [secure_delete_revives](secure_delete_revives.md) | wrong answer | FTS5's secure delete brought an older entry back, and the export was refused |
| [seek_holds_thread](seek_holds_thread.md) | hang | A read-only token held the request threads for seconds |
| [seek_never_stops](seek_never_stops.md) | hang | One tenant took all the threads for slow SQL with queries that could not be stopped |
| [seen_lapse_makes_steps_wait](seen_lapse_makes_steps_wait.md) | broken promise | Once a lapse had been told, quick reads and provisional steps waited for every commit |
| [set_retain_keeps_keyless_node](set_retain_keeps_keyless_node.md) | security | `fleet set --retain` kept a keyless upgraded node in a fleet with keys |
| [settings_from_backup_lock_out](settings_from_backup_lock_out.md) | broken promise | The advice for a damaged `settings` made the fleet refuse every token |
| [shadow_table_write](shadow_table_write.md) | security | A trigger wrote any bytes to the inner tables of FTS or an R-tree |
| [shared_subagent_loses_turn](shared_subagent_loses_turn.md) | lost data | A subgraph's turn was hidden for good, with no fault |
| [sheet_keeps_deleted_data](sheet_keeps_deleted_data.md) | broken promise | A deleted database could still be read from a sheet of a will |
| [shell_drops_write_to_view](shell_drops_write_to_view.md) | wrong answer | A piped script exited 0 though its write was rolled back |
| [shell_fails_open_read](shell_fails_open_read.md) | wrong answer | A piped script that only read exited 1 |
| [short_lease_flaps_ready](short_lease_flaps_ready.md) | other broken promise | An idle node with `--lease 1s` was often not ready |
| [short_pause_locks_out_pair](short_pause_locks_out_pair.md) | hang (P5) | A pause of 7 to 11 s let a node that was cut off take a fleet of two |
| [shorter_retention_ignored](shorter_retention_ignored.md) | security | A shortened retention did not apply to a database that stayed awake |
| [shortest_retention_wins](shortest_retention_wins.md) | lost data | One node's `--retain` destroyed the fleet's history |
| [sibling_overwrites_backup](sibling_overwrites_backup.md) | lost data | One restored fleet could overwrite another's backup |
| [silent_rollback](silent_rollback.md) | lost data | SQLite rolled back with no statement failing for it, and the rest of the transaction committed by itself |
| [sixteenth_message_wedges_thread](sixteenth_message_wedges_thread.md) | broken promise (D92) | A large thread took no sixteenth message |
| [sleep_after_use](sleep_after_use.md) | broken promise (D51) | A database that had just been used was put to sleep, with a new TEMP table |
| [sleep_blocks_large_database](sleep_blocks_large_database.md) | hang | A large database answered nothing for 30 s as it fell asleep |
| [sleeper_claimed_without_history](sleeper_claimed_without_history.md) | lost history | A mistake just after `roost upgrade` could not be undone |
| [slow_clock_restore_revives_tokens](slow_clock_restore_revives_tokens.md) | security | A slow clock on a restored fleet's first node revived revoked tokens |
| [slow_copy_outlasts_refusal](slow_copy_outlasts_refusal.md) | wrong answer; lost data for an import | A fork that was still writing its layers applied after another copy's refusal had expired |
| [slow_import_repeat](slow_import_repeat.md) | lost data | A slow repeat of `roost import` outlived its key, and was applied again |
| [slow_pipe_keeps_returns](slow_pipe_keeps_returns.md) | wrong answer | A script from a slow pipe kept its carriage returns |
| [slow_pong_tells_another_task](slow_pong_tells_another_task.md) | lost data | On a slow socket a lone `BEGIN` succeeded, and another task got its refusal |
| [slow_requests_livelock](slow_requests_livelock.md) | hang, broken promise ("An overload ends when its work is done", P6) | Too many slow requests at once all miss their deadlines, again and again |
| [slowed_statement](slowed_statement.md) | wrong answer | A statement that others' SQL had slowed was stopped as a runaway |
| [small_blocks_memory](small_blocks_memory.md) | crash | Small blocks took eight times what they were charged |
| [small_request_flood](small_request_flood.md) | hang | One tenant's flood of small requests delayed the others, and got a healthy node sealed |
| [small_transfer_hangs](small_transfer_hangs.md) | hang | A small transfer hung for minutes on a node that was cut off from the bucket |
| [snapshot_outlives_rollback](snapshot_outlives_rollback.md) | wrong answer | After a failed write to an R-tree, a stream's next read missed others' commits |
| [socket_behind_begin](socket_behind_begin.md) | lost data, wrong answer | On a WebSocket, statements behind a `STREAM_EXPIRED` ran before the client could read it |
| [socket_busy_begin](socket_busy_begin.md) | wrong answer | Statements behind a BEGIN that had failed each committed by themselves |
| [socket_commit_unread](socket_commit_unread.md) | hang | Writes that waited for a transaction kept its `COMMIT` from being read |
| [socket_pong_unread](socket_pong_unread.md) | hang | A full socket did not read the pong that a BEGIN waited for |
| [socket_writes_refuse_commit](socket_writes_refuse_commit.md) | hang | A socket's waiting writes get its COMMIT refused |
| [sound_dump_with_vectors_refused](sound_dump_with_vectors_refused.md) | needless refusal, and a regression from `0629eded` by the fix for [dump_shifts_rtree](dump_shifts_rtree.md) | `roost import` refuses some sound dumps that have vectors or an R-tree |
| [spare_import_refuses_live_database](spare_import_refuses_live_database.md) | needless refusal, and a regression from `0629eded` | The spare copy of an import got a live database refused |
| [sprints_starve_commits](sprints_starve_commits.md) | hang | On a narrow bucket, the tests of health kept large commits from landing |
| [stacks_keep_memory](stacks_keep_memory.md) | crash | Stacks kept the pages that a deep recursion had touched |
| [stale_index](stale_index.md) | wrong answer | SQL could leave an index that disagreed with its table |
| [stale_note_gives_old_results](stale_note_gives_old_results.md) | wrong answer | The note of an earlier failure let a new answer take the old answer's results |
| [stale_read_after_hidden_pause](stale_read_after_hidden_pause.md) | wrong answer | An owner that was paused with its clock answered from its old state |
| [stale_statistics](stale_statistics.md) | wrong answer | The plan of a query depended on which pooled connection it got |
| [stale_view](stale_view.md) | wrong answer | A view that reads no table kept its old rows after it had been replaced |
| [stall_times_out_error_handler](stall_times_out_error_handler.md) | wrong answer | A stall times out a step whose node has an error handler |
| [stalled_link_applies](stalled_link_applies.md) | wrong answer | A batch that was sent once and had failed committed later, through the router's first attempt |
| [starts_under_expiry](starts_under_expiry.md) | lost data | A node served from a bucket that it knew would delete its objects |
| [status_misreads_lease](status_misreads_lease.md) | wrong answer | A thread's status could say running or died wrongly |
| [stopped_caller_creates](stopped_caller_creates.md) | security | A request that its owner refused for its token had created the database |
| [stopped_drop_column](stopped_drop_column.md) | security, crash | Hanging up or timing out during DROP COLUMN ended the node |
| [stopped_reader_is_never_idle](stopped_reader_is_never_idle.md) | broken promise | `delete --idle` passed over a database whose reader had stopped |
| [stored_like](stored_like.md) | wrong answer | A write under case_sensitive_like corrupted an index on LIKE |
| [stored_sql_too_small](stored_sql_too_small.md) | false refusal | A JavaScript batch of long statements in Chinese failed with `SQL_NOT_FOUND` |
| [strangers_fill_read_buffers](strangers_fill_read_buffers.md) | security, one client harms all | A stranger got every tenant's HTTP/1 requests of over 8 KiB cut |
| [stray_transaction](stray_transaction.md) | lost data | A stopped query left its stream in a transaction that nobody had begun |
| [streams_cut](streams_cut.md) | fairness between tenants | A stranger's hoard of streams got an honest proxy cut |
| [strict_describe_ignored](strict_describe_ignored.md) | broken promise | `Roost-Read` was ignored on a description |
| [stuck_interrupt](stuck_interrupt.md) | hang | After a write to an R-tree, one stopped query made every later statement fail |
| [stuck_predecessor](stuck_predecessor.md) | hang | A process that was stuck in a hung disk kept its successor from starting |
| [subagent_outlives_timeout](subagent_outlives_timeout.md) | wrong answer | A subgraph under its own thread id went on after its caller had timed out |
| [subagent_takes_no_for_yes](subagent_takes_no_for_yes.md) | wrong answer | A node was given a dead worker's "yes", though the new answer was "no" |
| [subclass_compaction](subclass_compaction.md) | lost data | A subclass of `RoostSession` lost every turn if its worker died during a compaction |
| [subgraph_gives_previous_result](subgraph_gives_previous_result.md) | wrong answer | After a death, a subgraph that remembers dropped its input |
| [subgraph_memory_hidden](subgraph_memory_hidden.md) | lost data | A refused LangGraph run hid what a subgraph remembered of an acknowledged one |
| [subgraph_revives_deleted_thread](subgraph_revives_deleted_thread.md) | wrong answer | A subgraph wrote a deleted conversation back |
| [subgraph_save_dropped](subgraph_save_dropped.md) | lost data | A LangGraph run returned, though its subgraph had failed to save |
| [subgraph_takes_answer_for_unshown_question](subgraph_takes_answer_for_unshown_question.md) | wrong answer | An answer went to a question that the thread did not show |
| [summary_of_a_response](summary_of_a_response.md) | lost data | `run_compaction` erased a turn that the summarised response had not seen |
| [summary_of_a_stale_read](summary_of_a_stale_read.md) | lost data | `run_compaction` erased turns that were added before the reads that the session checked |
| [summary_of_an_earlier_response](summary_of_an_earlier_response.md) | lost data | `run_compaction` from a response erased what its own worker had added since |
| [sweep_outgrows_node](sweep_outgrows_node.md) | other | The sweep read dead logs side by side, and was charged for almost none of it |
| [table_shadows_builtin](table_shadows_builtin.md) | wrong answer | Roost's own queries read a user's table in place of a pragma |
| [task_outlives_compaction](task_outlives_compaction.md) | lost data | A task that began during a compaction had all its later additions thrown away |
| [temp_lost_silently](temp_lost_silently.md) | lost data | A stream lost its TEMP tables untold, and its DELETE emptied a permanent one |
| [temp_outlives_its_loss](temp_outlives_its_loss.md) | lost data | A DELETE that was meant for a lost TEMP table emptied the permanent one, in two more ways |
| [temp_search_misses_rows](temp_search_misses_rows.md) | wrong answer | A TEMP search table missed its transaction's rows once another stream had changed the schema |
| [temp_view_keeps_columns](temp_view_keeps_columns.md) | wrong answer | A TEMP view gave one column's values under another's name |
| [tenants_share_keys](tenants_share_keys.md) | lost data | Two tenants of one database shared idempotency keys |
| [text_in_overflow](text_in_overflow.md) | hang | A large commit hung for ever if one of its objects began with text and a reply was lost |
| [thawed_node_old_keys](thawed_node_old_keys.md) | security | A node that was paused across a rotation accepted the removed key |
| [threads_statement_leaves_transaction](threads_statement_leaves_transaction.md) | wrong answer | A second thread's statement could commit by itself |
| [three_nodes_all_cut](three_nodes_all_cut.md) | hang | Three nodes that were all cut from each other stayed ready, and each served only its own databases |
| [time_after_upgrade](time_after_upgrade.md) | wrong answer | Just after an upgrade, a time could name a later state |
| [time_is_inexact](time_is_inexact.md) | wrong answer | A commit's stamp can be wrong by seconds |
| [timed_out_attempt_pays_in_cleanup](timed_out_attempt_pays_in_cleanup.md) | wrong answer | An attempt that had timed out started a tool beside its retry |
| [timeout_drops_approval](timeout_drops_approval.md) | lost data | A timeout erased an approval that had been acted on |
| [tls_buffers](tls_buffers.md) | security, crash | A stranger filled a node with TLS messages that never ended |
| [tls_refusal_crashes_async_call](tls_refusal_crashes_async_call.md) | crash | A refusal from a stopping node raised `AttributeError` |
| [token_error_hides_write](token_error_hides_write.md) | wrong answer | A failing token function hid a write that had applied |
| [tokenizer_pointer](tokenizer_pointer.md) | security, crash | A read-only token read an address in the node, and made it call one |
| [too_large_step_stays_open](too_large_step_stays_open.md) | wrong answer, brought by the fix of [largest_requests](largest_requests.md) | A step was told that its transaction was rolled back, and that could still commit |
| [tool_starts_after_cancel](tool_starts_after_cancel.md) | wrong answer | A tool started after its run had been cancelled |
| [top_k_outer_join](top_k_outer_join.md) | wrong answer | An outer join to `vector_top_k` dropped neighbours |
| [transfer_steps_have_own_deadlines](transfer_steps_have_own_deadlines.md) | broken promise (D1) | A small fork can take over 20 s to end (fixed for transfers that write no layer) |
| [transfers_refused_at_once](transfers_refused_at_once.md) | broken promise (P6) | On a full node, transfers and sockets within their share were refused |
| [trials_fill_the_link](trials_fill_the_link.md) | other promise | A node on a narrow link filled it with its own trials, and gave up its databases |
| [two_nodes_broken_link](two_nodes_broken_link.md) | hang | A fleet of two with a broken link could keep the node that no client reaches |
| [two_nodes_stuck_threads](two_nodes_stuck_threads.md) | hang | In a fleet of two, a node whose request threads were stuck could keep its databases |
| [two_workers](two_workers.md) | lost data | Of two workers' acknowledged turns on one LangGraph thread, one dropped out of its state |
| [txid_goes_back](txid_goes_back.md) | wrong answer | A reply with no snapshot bore a txid from before an acknowledged commit |
| [txid_newer_than_reply](txid_newer_than_reply.md) | wrong answer | A reply bore the txid of a state that it did not show |
| [txid_of_missing_table](txid_of_missing_table.md) | wrong answer | A transaction bore the txid of a state that it did not show |
| [unchanged_write_trusts_clock](unchanged_write_trusts_clock.md) | lost data | A replaced owner acknowledged a write that changed nothing there |
| [unfenced_owner](unfenced_owner.md) | lost data | A deleted database's old owner went on acknowledging writes |
| [unfinished_bodies_collapse](unfinished_bodies_collapse.md) | availability, collapse under overload | A tenant that sent more large bodies than fit had next to none of them run |
| [unfinished_heads](unfinished_heads.md) | security, crash | A stranger filled a node with HTTP/2 heads that never ended |
| [unit_serves_plain_http](unit_serves_plain_http.md) | security | The systemd unit served plain HTTP before systemd 251 |
| [unmarked_record](unmarked_record.md) | lost data | A first write was acknowledged before its creation marker had landed |
| [unopenable_schema](unopenable_schema.md) | hang | A schema that took over 10 s to parse was committed, and no SQL could run there again |
| [unsaved_subgraph_takes_later_yes](unsaved_subgraph_takes_later_yes.md) | wrong answer | A subgraph that begins afresh took the wrong answer, or dropped the right one |
| [unsaved_subgraph_takes_old_yes](unsaved_subgraph_takes_old_yes.md) | wrong answer | A subgraph with `checkpointer=False` took the "yes" of an earlier question |
| [update_hides_a_turn](update_hides_a_turn.md) | lost data | A LangGraph update of several steps, or a copy, hid another worker's turn |
| [update_hides_last_answer](update_hides_last_answer.md) | wrong answer | After an update with no answer, the last answer's repeat counted as a new one |
| [update_saved_after_its_reducer](update_saved_after_its_reducer.md) | wrong answer | A reducer that works in place changed the update that was saved |
| [update_state_erases_command_update](update_state_erases_command_update.md) | lost data | An edit erased the update of a `Command` whose step had not ended |
| [upgrade_breaks_regexp_index](upgrade_breaks_regexp_index.md) | wrong answer | An index on REGEXP from `f8073616` disagreed with its rows |
| [upgrade_of_restored_fleet_refuses_tokens](upgrade_of_restored_fleet_refuses_tokens.md) | broken promise | Upgrading a fleet that an earlier release restored refused its tokens |
| [upgrade_step_ends_no_off](upgrade_step_ends_no_off.md) | wrong answer | `roost sql --prefix P "PRAGMA foreign_keys = ON"` did nothing |
| [upgraded_node_expires_archives](upgraded_node_expires_archives.md) | lost data | During an upgrade, a shorter `--retain` destroyed archived history |
| [uploads_fill_the_disk](uploads_fill_the_disk.md) | broken promise (P6) | One tenant's uploads got another's import refused |
| [vec_crash](vec_crash.md) | crash, wrong answer | A vector search that compared a text column with NULL ended the node |
| [vec_dump_shifts_vectors](vec_dump_shifts_vectors.md) | wrong answer | After a dump and an import, rows had other rows' vectors |
| [vec_filters](vec_filters.md) | wrong answer, lost data | A vector table chose the wrong rows for a fraction, a word or an absent key |
| [vec_half_row](vec_half_row.md) | wrong answer | A failed write to a vector table left half a row in its transaction |
| [vec_inner_table](vec_inner_table.md) | wrong answer | SQL could change the inner table that holds vectors, and so make an export that was refused |
| [vec_rename](vec_rename.md) | wrong answer | A vec0 table that was renamed failed until it was renamed back |
| [verify_blames_the_bucket](verify_blames_the_bucket.md) | wrong answer | One garbled reply made `verify` call a sound layer damaged |
| [verify_confirms_a_false_loss](verify_confirms_a_false_loss.md) | wrong answer | `verify` said "its checksum is wrong" of a sound segment that a sealer had read through a bad cache |
| [verify_passes_damaged_markers](verify_passes_damaged_markers.md) | wrong answer | `verify` passed a damaged creation marker, and a damaged copy of the rules |
| [very_large_write_swallowed](very_large_write_swallowed.md) | hang | A route that swallowed only very large writes was found out after more than 20 s |
| [virtual_keys_tell](virtual_keys_tell.md) | wrong answer | Another stream's read changed what pragmas said of a virtual table's key |
| [virtual_parent_called_corrupt](virtual_parent_called_corrupt.md) | wrong answer | A foreign key to a virtual table had a sound database called corrupt |
| [wait_ends_in_failover](wait_ends_in_failover.md) | other broken promise | A wait got 503 in a failover of 15 s |
| [wait_misses_deletion](wait_misses_deletion.md) | wrong answer | A wait took a deletion for a change if the name was soon used again |
| [waited_behind_migration](waited_behind_migration.md) | wrong answer | A BEGIN IMMEDIATE that waited behind a migration went on with the schema from before it |
| [waiting_drop_cascades](waiting_drop_cascades.md) | lost data | A DROP that waited behind a migration passed the guard against cascades |
| [waiting_imports_keep_memory](waiting_imports_keep_memory.md) | broken promise (P6) | Imports that waited for their turns got another tenant refused |
| [waiting_repeats](waiting_repeats.md) | crash | 200 small repeats of one write took a node far past its memory |
| [waiting_uploads](waiting_uploads.md) | crash | Imports that waited for a turn held their bodies uncharged |
| [waiting_writers_called_slow](waiting_writers_called_slow.md) | false refusal (D12), brought by the fix of [slow_requests_livelock](slow_requests_livelock.md) | Small writes that had waited for their turn got 429 as slow requests |
| [waits_for_memory](waits_for_memory.md) | crash, hang and wrong answer, brought by the fix of [many_tenants](many_tenants.md) | Waiting for a share of memory could end a node, stall it, or get a sound file refused |
| [witnessed_overload_ends_late](witnessed_overload_ends_late.md) | a missed bound of a scenario | A backlog of default reads can take over a tenth longer than its work |
| [write_commits_behind_a_grant_it_missed](write_commits_behind_a_grant_it_missed.md) | wrong answer (P2) | A write that asked about a lease committed behind its grant |
| [write_lock_revives_database](write_lock_revives_database.md) | wrong answer | `BEGIN IMMEDIATE; COMMIT` brought a deleted database back |
| [young_transaction_expires](young_transaction_expires.md) | broken promise | A transaction of three seconds was ended for being five minutes old |

## Checks that were too weak

| bug | kind | what went wrong |
|---|---|---|
| [abandonments_uncounted](abandonments_uncounted.md) | weak test | The test of abandoned writes no longer showed that any was abandoned |
| [audit_missed_outages](audit_missed_outages.md) | weak test | The short audit's check of P5 could not fail, and its forgery hid that |
| [break_of_splits_unplayed](break_of_splits_unplayed.md) | weak test | No seed that was tried could catch one of the deliberate bugs |
| [dropped_bucket_crashes_test](dropped_bucket_crashes_test.md) | a test that fails now and then | A test could crash as it dropped its bucket |
| [first_wake_called_slow](first_wake_called_slow.md) | weak test | The lab called a failover slow when nobody had asked for the database |
| [frozen_term_was_counted](frozen_term_was_counted.md) | a test that fails now and then | The tests of a freeze assumed that no other takeover had happened |
| [greed_passed_a_dead_node](greed_passed_a_dead_node.md) | weak test | `greed.py` said "holds" with its node frozen |
| [greedy_queries_test_loosened](greedy_queries_test_loosened.md) | weak test | A test of SQL's memory limit had been loosened, and depended on the machine's memory |
| [lucky_placement_scenarios](lucky_placement_scenarios.md) | weak test | Two of the simulator's scenarios passed only by the luck of their three seeds |
| [old_seeds_guard_nothing](old_seeds_guard_nothing.md) | weak test | The simulator's "seeds that have failed" no longer play those failures |
| [overload_excused_for_ever](overload_excused_for_ever.md) | weak test | The overload audit excused a node's seal for ever after any fault |
| [owner_asked_in_a_handover](owner_asked_in_a_handover.md) | weak test | The clients' tests failed if they asked for a database's owner during its handover |
| [promises_cut_down](promises_cut_down.md) | weak test | Docs/guarantees.md stated less than P5 and P6 promise |
| [runaways_given_25_s](runaways_given_25_s.md) | weak test | The hostile audit let SQL run for 25 s after its client had gone |
| [scan_bound_loosened](scan_bound_loosened.md) | weak test | A bound on a scan's round trips was raised when a change moved its timing |
| [soak_marks_loose](soak_marks_loose.md) | weak test | `soak.toml` had looser marks than its goals |
| [stall_excused_refusals](stall_excused_refusals.md) | weak test | The lab excused a quick refusal because the bucket was stalled |
| [stores_beside_load](stores_beside_load.md) | weak test | The tests on other stores ran beside steps that load the machine |
| [taint_break_masked](taint_break_masked.md) | weak test | The simulator no longer noticed a tainted connection that was shared |
| [tests_share_ports](tests_share_ports.md) | a test that fails now and then | Two tests of quarantine failed together, once |
| [two_jobs_untested](two_jobs_untested.md) | weak test | Nothing tested that a database gets only one job of maintenance in a round |
