# delta_channel_race: a refused LangGraph run's write can show in another run's `DeltaChannel`

**Status:** open, and narrowed. **Kind:** wrong answer.

**How it showed.** A slow run was refused ([two_workers](two_workers.md)), yet its task's result appeared in the middle of the list that the other run had been told of.

**Cause.** A `DeltaChannel`, which is a beta of LangGraph's, stores no value. It is rebuilt from all the pending writes of a checkpoint's ancestors, whichever run made them.

**Fix.** Partly. A checkpoint lists the channels that it rebuilds, and a write to one of those is refused once its checkpoint has such a child. A run always stores its own before the child.

**Test.** `test_an_overtaken_run_adds_nothing_to_a_delta_channel` fails without that. `test_a_write_between_a_runs_read_and_its_first_save_stays_out_of_a_delta_channel` is expected to fail.

**Cost.** One more statement in each save of pending writes.

**What is left.** A write that lands between the other run's read and its first save: a moment, or the whole run under `durability="exit"`. Two runs that begin at once also store their inputs
under one task's id, so the first input stands whichever run wins. The first save would have to check that its parent has gained no writes but its own, and LangGraph does not tell a saver which run a write is of.
The id that a read returns could carry the run's writes. That has not been tried.
