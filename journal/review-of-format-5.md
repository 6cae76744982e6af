# A review of the changed tests and the proofs, for format 5

This is a model's review, by a reviewer who wrote none of the changes. It compares `aa27ec44` with `654c2ab0`.
It is all by reading: nothing was built or run, so it does not say whether a test would fail in its earlier form. Later commits may have mended what it finds.

A fault test's limits, timing, workload and seeds may not change to make it pass. One that is wrong, or whose subject has gone, must give way to one as strict.

## Checks that are weaker

All but the last are in the simulator's scenarios.

| test | what changed | remedy |
|---|---|---|
| `garbling.rs`: `nor_does_one_whose_log_has_lost_its_end_too` | It removes each segment whose slot is at least the ring's size. A log now begins at that slot, so the whole ring goes, and a log that has lost only its end is not tested | Compare with twice the size. Let `TermsRecordAndCells` remove placeholders too, to keep the case of an empty ring |
| `sweeps.rs`: `many_last_sweeps_finish_soon_on_a_short_budget` | Its ring has 40 cells in place of 512, with the same limit. It still tests the sweeps' order, but no longer that a default fleet finishes in time. Each short term now leaves 512 objects | Keep the default ring beside it, as an expected failure if need be |
| `memory.rs`: `sleeps_that_make_room_for_wakes_borrow_the_writes_that_peers_do_not_use` | Its load now waits until the spare rings are full, so it does not show that filling them refuses no wake | Also play it without the wait |
| `damage.rs`: `a_carried_copy_makes_up_for_a_damaged_or_missing_segment` | The missing segment's case wanted the data, and now wants `DAMAGED`. [The design](placeholders.md#what-it-costs) admits this cost, and no answer is wrong | List it among the known issues |
| `health.rs`: `so_does_one_that_had_eight_peers_and_a_slower_route` | This expected failure now has sixteen peers. The case of eight on that route is not played | Keep it as a test that must pass, or say that it passes only by chance |
| `cold_pages.rs`: `so_are_they_with_a_disk_for_a_quarter_of_them` | This expected failure now has format 4 and eight seeds. It says nothing of format 5 | Play format 5 too |
| `deletion.rs`: `a_reader_whose_commits_are_erased_under_it_reads_the_record_again` | It went with the writer of format 3, but the eraser stays | Port it, or say why no reader can meet that race |
| `tests/repro/fork_keeps_merged_words.py` | It went with the build of `f8073616`, but its bug is open | Use a stored bucket |

Since then the checks of `garbling.rs`, `cold_pages.rs` and `deletion.rs` have been restored as the table says, and the case of `damage.rs` is among the known issues.

## The excuse for TEMP tables

The excuse in `temp_tables_outlast_moves` is right. The manual of `aa27ec44` already said that an upgrade ends TEMP objects, and only the new `--upgrade` runs record one, so no earlier run is judged more gently.
It is wider than it need be. It allows 30 s where the manual says 20, accepts any answer and not only the table's loss, and covers a table that was made after its database had changed format. Of the three alarms that led to it, one was examined.

## The other changed checks

| verdict | checks |
|---|---|
| As strict | `copies.rs`, whose stall must now begin after the ring is filled. `partitions.rs`, whose expected failure searches 24 seeds in place of 3. The uses of `used_cells`, and the shifted slots in `damage.rs`. The changes in `crates/roost/tests` that were read. `scripts/test`, which drops no step. The scripts that wait for a lease, or stop its renewal. `txids_name_states`, which now forbids a txid on a lost `COMMIT` |
| Stricter | The simulator's checkers, which have a rule for full rings. `past_judge.py`, where an upgrade excuses nothing. The two new checks of the 20 s. `tests/upgrade`. Each expected failure that must now pass |
| Gone with their subjects | The tests of nodes that write format 2 or 3, and of peers with no key. The other deleted scripts: all need an older release but `text_in_overflow`, whose case the simulator keeps |
| Passing under a changed promise | `sound_dump_with_vectors_refused` passes `--allow-new-rowids`, so the refusal that it reported is now the design. `backup_revives_revoked_tokens copy` adopts the copy first. A token that may not delete can now clear a session |

## Proofs and guards

These are the rows of [Limits with a guard or a proof](../docs/known-issues.md#limits-with-a-guard-or-a-proof).

### Those that do not show what their rows claim

| row | the gap | left to try |
|---|---|---|
| `backup_misses_a_rename` | The row said that earlier generations still have the database. But `may_prune`, in `crates/tools/src/backup/run.rs`, ignores `may_lack_a_rename`. Such a run exits 0 and prunes, so with `--keep 1` it removes the only copy | Prune nothing after such a run |
| `tool_runs_twice` | The proof holds for a death or a pause. The row also has a node that a sibling's error cancels, which the note admits is not covered | Let that node finish and save. Ask for consent before a started node runs again |
| `saves_reorder_parallel_calls` | The rest has no guard: results are swapped with no error. The argument shows only that today's key cannot tell the calls apart | Refuse a resume with parallel calls of one key, or add Python's captured values to the key |
| `upgrade_breaks_regexp_index` | There is no proof, and a line in the log does not keep a wrong answer from a client | Refuse queries on such a table. In format 4, check at each wake |
| `commit_again_no_reply` | The proof assumes that no such `COMMIT` is recorded, because a reader must not write. That does not hold for one with the write lock. The answer is a safe error | Record that `COMMIT` |
| `look_does_not_settle_a_504` | The proof holds for a look that only reads. For a damaged database the note names a design that it did not build | That design. Let every command with `--bucket` say that it is unsettled |
| `job_rebuild_leaves_orphans` | The refusal is safe, but nothing shows that it is needed | Compare orphans by their keys' values, with a query in place of SQLite's check |

### Those that hold

| row | what it assumes | left to try |
|---|---|---|
| `hard_link_hides_wal` | That a closed file in WAL mode must import with no flag. The row overstated the guard: a second link is not refused in rollback mode, and Python sees locks only on Linux | Nothing, under that assumption |
| `stock_python_drops_errors` | That no node is reached. For a script that a node refuses whole there are failed attempts, and no proof | A report or a patch for the client's makers |
| `refill_from_another_task` | That a clear must be obeyed. The guard recovers and does not prevent, and only while the history lasts | Nothing |
| `wrong_key_pops_all` | That a session must obey a pop of what looks plain. The restore needs history too | An option that makes a session refuse every unchecked pop |
| `unsafe_store_passes_doctor` | Nothing, for syncs and for rare flaws. That no real cloud was tried is a missing test, and not a limit | More races in the background |
| `copy_outlives_key` | That stored keys are bounded, and the date is optional. The row understated it: with no key, a copy applies after any delay | A fleet's setting that demands a date with each key |
| `keys_lost_with_damage` | That a reply has one stored copy. The answer is an error | Only a second copy of each reply |
| `foreign_keys_off` | That cascades must work after a migration with a shared token. By the note, an `ON` with that token also ends an `OFF` whose script failed | A stricter mode, as an option |
| `txid_wrong_in_a_deploy` | The arithmetic is right, and gives a chance, not a proof. The proof for a prefix that is put back needs the store's dates to be put back too | An optional header with the incarnation, which is exact |

### What no design can notice

[That argument](placeholders.md#what-no-design-can-notice) holds if the cells' dates and versions go back with their bytes, and no process that saw the commits survives. So no design notices every case.
But a cell that is put back by a write gets a new date, later than its round's, and a client or a peer may hold a later txid. A peer's word was tried. Dates were not, and could at least let `verify` warn.

`bafb0f7f` also took an older copy of a dead term's record out of the row `last_segments`, with no new test of it. [The guarantees](../docs/internals/damage.md#limits-of-the-assumptions) still say that this loses commits,
while `an_older_copy_of_a_dead_terms_record_loses_no_commit_unnoticed` passed before and after. One of the two documents is wrong.

## What was not read

- The bodies of the changed tests in `clients/python/tests` and `clients/typescript/tests`. Only their names and expected failures were compared.
- The bodies of the simulator's `backups.rs`, `foreign_keys.rs` and `upgrade.rs`, likewise.
- The fleet's `backup.rs`, `commands.rs` and `stored_buckets.rs`, the fuzzer, the deliberate bugs, the console's tests, and most of `lies.py`.
- The code behind the guards, but for the backup's pruning. Their notes were taken at their word.
