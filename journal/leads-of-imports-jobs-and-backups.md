# Eight leads about imports, jobs and backups

Testers of `aa27ec44` and earlier releases left these with no script. Each was tried again on format 5.

| lead | outcome | test |
|---|---|---|
| An import drops a user's `libsql_vector_meta_shadow` | [Already fixed](bugs/import_takes_failed_dump.md) | `a_users_table_with_the_name_of_one_of_libsqls_is_imported` |
| Two joined dumps import in part | The same fix | `a_dump_that_fails_anywhere_changes_nothing` |
| Orphans that a job mends hide those that it makes | [Already fixed](bugs/job_rebuild_leaves_orphans.md#rows-in-place-of-counts) | `job_rebuild_leaves_orphans.py` |
| A job's `DROP` does not cascade, and its counts begin at 1 | Still there, but for `changes()`. [Fixed](bugs/job_drop_does_not_cascade.md) | `job_drop_does_not_cascade.py` |
| A fork inherits an unnamed job's flag | Gone, by reading: a job has no flag any more. A fork has the job's mark only together with its changes, and a run that skips it exits 1 | `a_job_that_has_finished_is_not_taken_for_one_to_resume` |
| A backup miscounts | Not seen in eight backups during renames, nor in four by `aa27ec44`, so that try proves little. By reading, a run now counts each name by its last entry, and takes an earlier one off | none |
| `list` passes over a lost record | Already fixed in format 5, by the catalogue. Format 4 is as before until `roost upgrade` | `verify_passes_damaged_markers.py`, `a_listing_has_the_names_that_the_store_leaves_out_or_has_lost` |
| `verify` passes damaged markers | Still there, but for a missing `settings`. [Fixed](bugs/verify_passes_damaged_markers.md) | `verify_passes_damaged_markers.py` |
