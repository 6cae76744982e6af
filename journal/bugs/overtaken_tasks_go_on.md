# overtaken_tasks_go_on: an overtaken run went on starting tasks

**Status:** fixed. **Kind:** broken promise (N66). **Found by** an independent tester.

**How it showed.** Another worker took a whole turn during the first of four `@task`s, and the other three still ran.

**Cause.** Writes to a checkpoint that the run had made itself looked for no rival.

**Fix.** [One stamp](../one-stamp.md) is checked by every save of a run or an update.

**Test.** `tests/repro/overtaken_tasks_go_on.py`. The table of cases, `clients/saver-cases.json`, tries the kind before each save, in both languages.

**Cost.** See the design's entry.
