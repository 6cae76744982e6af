# resumed_job_flags_the_middle: after several resumptions, a rerun of a job was skipped and exited 0

**Status:** fixed; the last section says how. **Kind:** wrong answer. **Found by** the testers of `05a408a2`, as a lead.

**How it showed.** A job was resumed twice with `--after`, and finished. A later run whose listing began at the database where the first resumption had begun skipped it, and exited 0.

**Cause.** That resumption set [flags](resumed_job_keeps_flags.md) in the middle of the listing, where the last run did not look. That run also stopped looking at the first database with no flag.

**Fix.** A run with `--after` sets no flag, and the run that finishes a job looks at all of the first 512 databases.

**Test.** `tests/repro/resumed_job_flags_the_middle.py`, which fails on `76f49bab`, and `a_job_has_finished_however_it_was_resumed`.

**Cost.** That run reads up to 512 databases in turn, where it read about 17. A job whose very first run had `--after`, and that is finished without it, applies everywhere but exits 1.

**Flags far into the listing.** A run with `--keep-going` that fails on the first 512 databases sets its flags beyond them. A later run that passed those with no failure then advised an `--after` beyond them, and they stayed.
Such a run now removes each flag as it passes, since an earlier database has the mark and the flag no longer counts. The script's second half shows it, and fails on `0629eded`.
To look further at the end instead would wake every database that `--after` is there to spare.

**Limits.** A flag still stays there if the user picks an `--after` beyond databases that have failed, so that the job has not really finished, or if the last run that passed it began with `--after` just before it.

## The flags are deleted

[A job no longer guesses](../refusing-guesses.md#jobs) whether a run is a resumption. With neither `--job` nor `--after`, a run that finds its mark anywhere does the rest and exits 1. The script's `passes-failures` case now holds.
