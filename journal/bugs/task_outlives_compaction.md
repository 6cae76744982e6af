# task_outlives_compaction: a task that began during a compaction had all its later additions thrown away

**Status:** fixed. **Kind:** lost data. **Found by** a tester of the clients and connectors.

**How it showed.** A subclass of `RoostSession` stored through one task, which it began on first use. That use was a compaction. Every later turn succeeded, and none was stored.

**Cause.** While a compaction goes through a subclass's methods, a context variable diverts their changes into a list. A new task copies the context, and so went on adding to that list for ever.

**Fix.** The list is marked when the compaction is done with it, and then diverts nothing. If the compaction was given up, such a task may neither clear nor pop, since that may be the compaction's own clear, come late.
The like variable of a LangGraph update is marked in the same way.

**Test.** `test_a_task_that_began_in_a_compaction_stores_what_it_adds_later`, in `clients/python/tests/test_compaction.py`.

**Cost.** A subclass that writes behind its callers has its compaction refused, as before, but may now add the summary to the whole history. Its task's clears stay `Rejected`.

**What failed.** Nothing.
