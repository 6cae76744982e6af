# job_in_deploy_drops_children: amid a rolling upgrade, a job's rebuild deleted child rows

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester of `0629eded`.

**How it showed.** A job rebuilt a parent with no pragma, as Alembic writes it, and exited 0. Wherever the owner still ran `d96828e8` or `6eb8f3a7`, the `DROP TABLE` had cascaded.

**Cause.** Those releases always cascade there. The [probe of the owner](job_in_deploy_lifts_restrict.md) was sent only with scripts that need its pragmas.

**Fix.** Any other script that drops a table now begins each request with a probe of its own, which fails unless the owner has the function `vector32`. That came in `f8073616`, as did the `DROP` that spares children.
The existing probe would have refused owners of `f8073616` needlessly.

**Test.** `tests/repro/job_in_deploy_drops_children.py`, which fails on `0629eded`.

**Cost.** One more statement. Such a script fails on those owners' databases, with nothing changed, even if the table has no children.
