# overtaken_subgraph_takes_approval: a refused run's subgraph took another run's approval

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** Under `durability="exit"` or `"async"`, an overtaken run saved into a subgraph that has `checkpointer=True`. "Yes" to "Pay 5?" then paid 9000.

**Cause.** The subgraph's save asked whether any root checkpoint was later than the run's own. That one was not saved yet, and was the newest.

**Fix.** [One stamp](../one-stamp.md) is checked by every save of a run or an update.

**Test.** `tests/repro/overtaken_subgraph_takes_approval.py`. The table of cases, `clients/saver-cases.json`, tries the kind before each save, in both languages.

**Cost.** See the design's entry.
