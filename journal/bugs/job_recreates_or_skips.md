# job_recreates_or_skips: a job brought a deleted database back

**Status:** fixed. **Kind:** wrong answer. **Found by** reading.

**How it showed.** An empty database that was deleted between two of a job's requests existed again afterwards. So did any database that was deleted before a `VACUUM` reached it.

**Cause.** The job asked whether the database existed, and wrote in a later request. A `VACUUM` did not ask at all.

**Fix.** The job opens its transaction before it asks. A deletion then either comes before the answer or ends the transaction. A `VACUUM` shares its request with a statement that fails in a database with no page.

**Test.** `tests/repro/job_recreates_or_skips.py` deletes the database before each request of a job in turn.

**Cost.** One more request for each empty database.

## The skip

**How it showed.** A nightly `DELETE` with no `--job` was skipped from its second night on, and the command exited 0.

**Cause.** A job is named for its words, and nothing recorded whether it had finished. So every later run passed for a resumption.

**Fix.** The first databases that such a job writes also get a row `NAME unfinished`, in the job's own transaction. The run that finishes the job deletes those rows.
A run that skips databases and finds no such row in [the first of them](resumed_job_keeps_flags.md) exits 1, and names the flag for each thing that its user may have meant. It still applies the script to databases that lack it, which is right for both.

| design | why, or why not |
|---|---|
| Apply a finished job again | The manual says to run a job again to reach new databases, and to run it until it succeeds. Either would then repeat an `UPDATE` or a `DROP` in every database. So would a command that was killed just after it finished. |
| Require `--job` | It breaks every documented command line, even on its first run. |
| A row that says "finished" | It goes when its database is deleted, and earlier releases wrote none. Both would bring the silent skip back. |
| **A row that says "unfinished"** | If it is lost, the resumption still does all its work, and only its exit code is 1. |

**Test.** `a_job_that_has_finished_is_not_taken_for_one_to_resume`.

**Cost.** One more commit in up to `--parallel` databases. A program that runs a finished job again must name it with `--job`.

**Limits.** The run after one that failed or was killed is a resumption, as the manual says, even if it comes a night later.
