# delta_channel_race: a refused LangGraph run's write showed in another run's `DeltaChannel`

**Status:** fixed. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** A slow run was refused ([two_workers](two_workers.md)), yet its task's result appeared in the middle of the list that the other run had been told of.

**Cause.** A `DeltaChannel`, which is a beta of LangGraph's, stores no value. It is rebuilt from all the pending writes of a checkpoint's ancestors, whichever run made them.

**Fix.** A checkpoint lists the channels that it rebuilds. Once a parent has such a child, no write to one of them may be added to it; a run always stores its own first. And the child is saved only if each such write that the parent already has is the run's own, or was there when the run read. LangGraph does not tell a saver which run a write is of, so the id that a read returns carries a random name for the run, and the table `writers` keeps it. A write with no name is of the run that made the checkpoint.

**Test.** `test_an_overtaken_run_adds_nothing_to_a_delta_channel` for a late write, and `test_a_delta_channel_holds_what_was_acknowledged_whenever_another_worker_stores_a_write` for one after each request in turn. Both fail without the fix.

**Cost.** A statement or two more in each save, and a small table, which an older thread gains at its next save. If two runs have both written before either saves, both are refused. A `Command` that is sent to an earlier checkpoint is refused if it would add a write that another branch is rebuilt from; LangGraph's own savers let it change that branch's past.

**What failed.** Refusing every late write, and not only one that adds a row, also refused a single worker that answered an earlier interrupt anew (`test_an_earlier_interrupt_can_be_answered_anew_beside_a_delta_channel`).

**Attacked.** That is how the half of the fix that names runs, and the failure above, came about. The random comparison in [two_workers](two_workers.md) covers this channel too.
