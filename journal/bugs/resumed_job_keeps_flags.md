# resumed_job_keeps_flags: the run after a resumed job was skipped, and exited 0

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester of the fix for [job_recreates_or_skips](job_recreates_or_skips.md).

**How it showed.** A nightly `DELETE` failed on one database, and was finished with the `--after` that the command advised. The next run skipped every database, and exited 0.

**Cause.** Any one flag (the row `NAME unfinished`) made a run a resumption, and the run that finished a job could miss flags in four ways:

- It stopped looking at the first marked database with no flag. A slow first database had none, though later ones did.
- It compared names with `--after`, and a fleet that was created in format 3 or earlier lists by hash.
- With `--job OLD_NAME` it removed none.
- An earlier run with `--after` could set flags in the middle of the listing.

**Fix.** Whether a database is flagged is settled when it is begun, which is in the listing's order. So the first marked database of an unfinished job has a flag, and only that flag counts.
The run that finishes the job removes it, in either order of listing, and under `--job` too. To find every flag it would have to wake all the databases that `--after` is there to spare.

**Test.** `tests/repro/resumed_job_keeps_flags.py` for the first two ways, and `a_job_has_finished_however_it_was_resumed` for the others.

**Cost.** A run with `--after` and a `--job` of 16 hexadecimal digits now reads the first databases too.

**Limits.** A flag could stay in the middle of the listing: see [resumed_job_flags_the_middle](resumed_job_flags_the_middle.md).
