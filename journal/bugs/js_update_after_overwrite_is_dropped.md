# js_update_after_overwrite_is_dropped: after one `Command`'s `Overwrite`, later additions were dropped

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A node asked twice. The first answer overwrote a list, and the second added to it. That call succeeded, and the addition was never seen. Both savers did so.

**Cause.** The updates of a step's `Command`s are applied as one step, in which a channel ignores whatever follows an `Overwrite`.

**Fix.** The saver applies such updates in turn to an empty copy of the channel, and gives the channel one `Overwrite` of the result. It keeps the updates too, where LangGraph ignores them, since a repeat may replace one.

**Test.** `test_additions_after_an_overwrite_count`, and its twin in `commands.test.ts`.

**Cost.** That value is stored twice, and its reducer runs again for each later `Command` to the step.

**Attacked.** See [overwrite_sum_keeps_its_wrapper](overwrite_sum_keeps_its_wrapper.md).
