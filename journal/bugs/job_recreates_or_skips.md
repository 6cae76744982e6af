# job_recreates_or_skips: a job brought a deleted database back

**Status:** fixed, apart from the skip. **Kind:** wrong answer. **Found by** reading.

**How it showed.** An empty database that was deleted between two of a job's requests existed again afterwards. So did any database that was deleted before a `VACUUM` reached it.

**Cause.** The job asked whether the database existed, and wrote in a later request. A `VACUUM` did not ask at all.

**Fix.** The job opens its transaction before it asks. A deletion then either comes before the answer or ends the transaction. A `VACUUM` shares its request with a statement that fails in a database with no page.

**Test.** `tests/repro/job_recreates_or_skips.py` deletes the database before each request of a job in turn.

**Cost.** One more request for each empty database.

**The skip is not changed.** A nightly `DELETE` with no `--job` is skipped from its second night. The command cannot tell that run from the resumption of a migration, or from a run that is meant to reach new databases:
the words, the flags and the marks are all the same. Any default is wrong for one of them, and applying twice is the worse mistake. Requiring `--job` would break every documented command line.
So the summary now names `--job` whenever it has skipped a database under a default name, and not only when it has skipped all.
