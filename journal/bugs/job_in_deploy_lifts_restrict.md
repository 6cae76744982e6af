# job_in_deploy_lifts_restrict: amid a rolling upgrade, a job deleted rows that `RESTRICT` protects

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester of `76f49bab`.

**How it showed.** One job failed, rightly, on an upgraded owner's databases. On those of an owner of `f8073616` it applied, and cascaded a child away.

**Cause.** A job relies on `PRAGMA roost_end_deferral` and `roost_self_contained`. That release knows neither, and SQLite ignores an unknown pragma.

**Fix.** A job whose script needs either begins each request with a probe: it defers keys, ends the deferral, and fails if they are still deferred. Every release that knows the first pragma knows the second.
The probe is in the job's own request, so it holds whichever node owns the database by then. It also comes before any `OFF`, which a dry run could leave behind on such an owner.

**Test.** `tests/repro/job_in_deploy_lifts_restrict.py`, which fails on `76f49bab`.

**Cost.** Five more statements in those jobs. A script that sets `foreign_keys`, or has a `BEGIN` or a `COMMIT` between its other statements, fails on such an owner's databases, with nothing changed, until it is run again after the upgrade.
