# dry_run_skips_deferred_key: a dry run passed a script whose last `COMMIT` fails

**Status:** fixed. **Kind:** misleading report. **Found by** an independent tester of the fixes to jobs, before they were released.

**How it showed.** `--dry-run` said "would apply", and the real run failed on a deferred key.

**Cause.** The script's last check was left to the job's own `COMMIT`, which a dry run lacks.

**Fix.** A dry run keeps that check.

**Test.** `tests/repro/dry_run_skips_deferred_key.py`, which fails without the fix.

**Cost.** Such a dry run is [refused by an owner of an earlier release](job_in_deploy_lifts_restrict.md).
